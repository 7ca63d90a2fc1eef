package dev.switchyard.cli.setup;

import dev.switchyard.cli.Failure;
import dev.switchyard.core.control.cluster.Member;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Nodes and their addresses as an operator writes them. */
public final class Members {
    public static final int DEFAULT_PORT = 7400;
    public static final String LOOPBACK = "127.0.0.1";
    static final String SYNTAX = "NAME=HOST[:PORT][@ZONE]";

    private static final int LAST_PORT = 65_535;
    private static final String NAME = "[A-Za-z0-9][A-Za-z0-9._-]{0,62}";
    private static final String ADDRESS = "(?<host>[A-Za-z0-9][A-Za-z0-9.-]*)(?::(?<port>\\d{1,5}))?";
    private static final Pattern MEMBER =
            Pattern.compile("(?<name>" + NAME + ")=" + ADDRESS + "(?:@(?<zone>" + NAME + "))?");

    private Members() {}

    static Member parse(String text) {
        Matcher parts = MEMBER.matcher(text.strip());
        if (!parts.matches()) {
            throw Failure.wrongCall("'" + text + "' is not " + SYNTAX + ", such as node-1=10.0.0.1:7400");
        }
        String port = parts.group("port");
        Member member = new Member(
                parts.group("name"),
                parts.group("host"),
                port == null ? DEFAULT_PORT : Integer.parseInt(port),
                parts.group("zone"));
        checkPorts(member.port(), Member.PORTS);
        return member;
    }

    /** The peer address of the node with this HTTP address. */
    static String peerAddress(String text) {
        String address = text.strip().replaceFirst("^https?://", "").replaceFirst("/$", "");
        if (!address.matches(ADDRESS)) {
            throw Failure.wrongCall("'" + text + "' is not HOST[:PORT], such as 10.0.0.1:7400");
        }
        return parse("seed=" + address).peerAddress();
    }

    public static void checkPorts(int first, int count) {
        if (first < 1 || first > LAST_PORT - count + 1) {
            throw Failure.wrongCall("the port must be 1 to " + (LAST_PORT - count + 1) + ", since " + count
                    + " ports in a row are needed");
        }
    }

    /** A name that does not resolve here counts as another machine's. */
    static boolean isLoopback(String host) {
        try {
            return Arrays.stream(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress);
        } catch (UnknownHostException e) {
            return false;
        }
    }

    public static URI url(Member member, boolean tls) {
        return URI.create((tls ? "https://" : "http://") + member.host() + ":" + member.port());
    }

    static void checkDistinct(List<Member> members) {
        for (int i = 0; i < members.size(); i++) {
            Member one = members.get(i);
            for (Member other : members.subList(0, i)) {
                if (one.name().equals(other.name())) {
                    throw Failure.wrongCall("two nodes are named " + one.name());
                }
                if (one.host().equalsIgnoreCase(other.host()) && Math.abs(one.port() - other.port()) < Member.PORTS) {
                    throw Failure.wrongCall(other.name() + " and " + one.name() + " overlap on " + one.host()
                            + ": a node uses its port and the two after it");
                }
            }
        }
    }
}
