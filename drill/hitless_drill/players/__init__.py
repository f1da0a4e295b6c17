"""The programs that send and receive the messages."""
