package dev.switchyard.peer.job;

import java.io.IOException;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;
import org.apache.flink.types.CopyableValue;

/** A record that serializes itself, the cheapest kind that Flink has. */
abstract class SelfWritten<T extends SelfWritten<T>> implements CopyableValue<T> {
    @Override
    public int getBinaryLength() {
        return -1;
    }

    @Override
    public void copy(DataInputView source, DataOutputView target) throws IOException {
        read(source);
        write(target);
    }

    T copyInto(T target) {
        copyTo(target);
        return target;
    }
}
