"""Builds the previous release from this repository's history."""
import os
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
NUMBER, COMMIT = "0.5.0", "fdd59754"


def build(folder):
    """Returns the folder of the unpacked release. $PREVIOUS_RELEASE names one that is built already."""
    if "PREVIOUS_RELEASE" in os.environ:
        return Path(os.environ["PREVIOUS_RELEASE"])
    source, home = Path(folder, "previous-source"), Path(folder, "previous")
    source.mkdir()
    subprocess.run(["tar", "-xC", source], input=subprocess.check_output(["git", "archive", COMMIT], cwd=ROOT), check=True)
    subprocess.run([source / "packaging/assemble", home], check=True)
    return home
