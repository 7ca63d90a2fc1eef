"""Builds an earlier release from this repository's history."""
import os
import subprocess
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[2]


class Release(NamedTuple):
    number: str
    commit: str
    cluster_version: int
    refused_send_exits: int

    def build(self, folder):
        """Returns the folder of the unpacked release. $PREVIOUS_RELEASE names one that is built already."""
        if "PREVIOUS_RELEASE" in os.environ:
            return Path(os.environ["PREVIOUS_RELEASE"])
        source, home = Path(folder, "previous-source"), Path(folder, "previous")
        source.mkdir()
        subprocess.run(["tar", "-xC", source], input=subprocess.check_output(["git", "archive", self.commit], cwd=ROOT), check=True)
        subprocess.run([source / "packaging/assemble", home], check=True)
        return home


# Those that upgrade one node at a time, the newest first.
RELEASES = {each.number: each for each in (Release("0.6.0", "2213ebee", 2, 3), Release("0.5.0", "fdd59754", 1, 1))}
