"""The two ways in which a drill ends without a verdict from the judge."""


class CannotRun(Exception):
    """The file is bad or this machine cannot stage it. Says nothing about the gateway: exit status 2."""


class DrillFailed(Exception):
    """The system under test did not get as far as the load: exit status 1."""


class TimedOut(DrillFailed):
    """Something did not happen in time, though nothing crashed."""
