"""Builds a make-believe next release: this checkout, with three changes of format and a rule of the decoder behind cluster version NEWEST + 1."""
import re
import shutil
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
NUMBER = "99.0.0"

# An edit is (class, pattern, replacement), in which GATE(routing) asks whether the new version is active.
EDITS = [
    ("Release", r'NUMBER = "[^"]*"', f'NUMBER = "{NUMBER}"'),
    ("ClusterVersion", r"int NEWEST = (\w+);", r"int NEXT = \1 + 1; public static final int NEWEST = NEXT;"),
    # A kind of log entry.
    ("ControlEntry", r"@JsonSubTypes\(\{", r'\g<0> @JsonSubTypes.Type(value = ControlEntry.Pulse.class, name = "pulse"),'),
    ("ControlEntry", r"permits ", "permits ControlEntry.Pulse, "),
    ("ControlEntry", r"record Tick\(", r"record Pulse() implements ControlEntry {} \g<0>"),
    ("Decider", r"void tick\(long timeS\) \{", r"\g<0> if (GATE(state.timeline().routing())) log.append(new ControlEntry.Pulse().encode(), () -> {});"),
    # A field of the heartbeat.
    ("Heartbeat", r"Release release\)", "Release release, @Nullable String mood)"),
    ("Heartbeat", r"Release\.THIS", "Release.THIS, null"),
    ("LocalReplicas", r"Release\.THIS", 'Release.THIS, GATE(copy.get().timeline().routing()) ? "fine" : null'),
    # A format of control's snapshot, of which it takes so many that a node which goes back meets one.
    ("ControlState", r"expectFormat\(SNAPSHOT_FORMAT", r"\g<0>, SNAPSHOT_FORMAT + 1"),
    ("ControlState", r"putByte\(SNAPSHOT_FORMAT", r"\g<0> + (GATE(timeline.routing()) ? 1 : 0)"),
    ("ControlReplica", r"TRIM_AFTER_ENTRIES = \d+", "TRIM_AFTER_ENTRIES = 8"),
    # A rule of the decoder: wrapped data may call its amount "quantity".
    ("CloudEvents", r"public final class CloudEvents \{", r"\g<0> public static volatile boolean readsQuantity;"),
    ("DataParser", r"key\.sameIgnoringCase\(VALUE\)", r'\g<0> || (CloudEvents.readsQuantity && key.toString().equals("quantity"))'),
    ("KnownVersion", r"void hear\(Routing routing\) \{", r"\g<0> dev.switchyard.protocol.cloudevents.CloudEvents.readsQuantity = GATE(routing);"),
]


def build(folder, gated=True):
    """Returns the path of its command."""
    source = Path(folder, "next-source")
    shutil.copytree(ROOT, source, symlinks=True, ignore=shutil.ignore_patterns(".*", "target", "journal", "node_modules"))
    gate = r"\1.clusterVersion() >= dev.switchyard.protocol.ClusterVersion.NEXT" if gated else "true"
    for name, pattern, replacement in EDITS:
        (file,) = [path for module in ("protocol", "core", "server") for path in (source / module / "src/main").rglob(name + ".java")]
        text, found = re.subn(pattern, replacement, file.read_text())
        if found != 1:
            raise LookupError(f"{name} has '{pattern}' {found} times")
        file.write_text(re.sub(r"GATE\(((?:[\w.]|\(\))+)\)", gate, text))
    subprocess.run([source / "packaging/assemble", Path(folder, "next")], check=True)
    return str(Path(folder, "next/bin/switchyard"))
