# `logs` splits lines and passes control characters

**Found by** an independent test of the clients, run by a model.

**Symptom.** A line that was written in two parts became two lines, U+009B and DEL passed, and `read_logs` marked no gap.

**Cause.** Each entry got a newline, the filter knew only C0 characters, and `read_logs` joined the texts.

**Fix.** A newline is added only before a header or a gap, and at the end. A node holds back the first bytes of a character. The filter covers C1 and DEL, and `read_logs` marks gaps.

**Test.** `tests/runs/test_log_text.py`, `OutputBufferTest.CharacterThatIsWrittenInTwoPartsIsInOneChunk`.
