"""The results of the `run_*.py` scripts. Any other code but 0, such as Python's own 1, is a failure of the set-up."""

KNOWN_FAILURE_CODE = 11
# The run was killed, at its timeout or for lack of memory, before it had a result, or the host withheld its CPU time.
NO_RESULT_CODE = 12
