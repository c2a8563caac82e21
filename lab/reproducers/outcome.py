"""Keeps a case that could not be played apart from one that has shown its defect, which exits with 1."""

import logging
import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager

NOT_PLAYED = 2


@contextmanager
def playing() -> Iterator[None]:
    """Ends the process at an exception. It waits for no thread, since a client's may hang for good."""
    try:
        yield
    except Exception:
        sys.stdout.flush()
        logging.getLogger(__name__).exception("could not set the case up")
        os._exit(NOT_PLAYED)
