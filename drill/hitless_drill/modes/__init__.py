"""The kinds of run that the command line offers."""
