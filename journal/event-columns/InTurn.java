import java.io.File;
import java.net.*;
import java.util.*;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Runs Stages for several builds in one JVM, each in a class loader of its own, and in turns of some milliseconds. Pinned to
 * one core, they all suffer the same neighbours. Arguments: those of Stages as one word, then each build's class path.
 */
public final class InTurn {
    public static void main(String[] args) throws Exception {
        ReentrantLock lock = new ReentrantLock(true);
        Runnable turn = () -> {
            lock.unlock();
            lock.lock();
        };
        for (String path : List.of(args).subList(1, args.length)) {
            List<URL> urls = new ArrayList<>();
            for (String part : path.split(":")) {
                urls.add(new File(part).toURI().toURL());
            }
            var run = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())
                    .loadClass("dev.switchyard.load.send.Stages")
                    .getMethod("run", String[].class, Runnable.class);
            new Thread(() -> {
                lock.lock();
                try {
                    System.out.println(path.split(":")[0] + " " + run.invoke(null, args[0].split(" "), turn));
                } catch (ReflectiveOperationException e) {
                    e.printStackTrace();
                } finally {
                    lock.unlock();
                }
            }).start();
        }
    }
}
