# A short shortage of processor time cost many times its size

Found by the outside test of the peak (peak-1). [sends-wait-for-sacks](sends-wait-for-sacks.md) has the trace, the designs and every run.
