"""The faults. Each is struck by one call, which returns when it has been repaired, or is a script of steps."""

from .clients import Clients
from .combined import Combined
from .fleet import Fleet
from .machines import Machines
from .networks import Networks
from .operators import Operators
from .script import Script
from .strangers import Strangers


class Faults(Script, Machines, Networks, Clients, Combined, Operators, Fleet, Strangers):
    """A script may name any method of these as a step. It must repair what it breaks."""
