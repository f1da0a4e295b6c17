# A commit consumed an Answered that the program had not taken

Review: new. Found by the outside test of the libraries. Status: mended.

**How it showed.** A Python program took the `Up` of a batch, committed it and left. The `Answered` behind it was consumed too, so nobody learned that a `Connect` had failed.

**Cause.** Every commit consumes the events of no association that the library has handed over. Python hands them on one at a time, and a C program that commits each event is in the same place.

**Fix.** With `per_association`, an `Answered` comes behind no other delivery in its batch. An entry of progress for association zero says how far the answers are consumed, and Python adds one while an answer is not taken.

**Tests.** `Workers.AnswerBeginsItsBatchAndProgressCanLeaveIt`, and `test_progress_leaves_an_answer_that_is_not_taken`.

**Cost.** One `Receive` for each answer.
