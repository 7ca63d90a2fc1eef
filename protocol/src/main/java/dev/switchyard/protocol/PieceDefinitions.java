package dev.switchyard.protocol;

/** What the numbers in packed rests stand for: a {@link PieceTable}, or the part of one that ends a run. */
public interface PieceDefinitions {
    /** Numbers mean the same wherever this does. */
    long tableId();

    Bytes definition(int number);
}
