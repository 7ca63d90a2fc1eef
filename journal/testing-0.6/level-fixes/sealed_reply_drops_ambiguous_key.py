"""A key stops and starts at one time. The sealed `usage` of the next span names it, until a read of the period before has left
a checkpoint. The control leaves that read out."""
from kit import *
def main():
    c = Cluster("c", *SMALL, "--meters", meters(LEVEL)); t = ceil(c.log_time() + 40, 4); wait_for(c, t - 1)
    need(c.send([vm("a", 8, t), vm("a", 0, t + 1), vm("a", 8, t + 1)]) == ["accepted"] * 3, "accepted"); c.sealed(4, t + 4)
    sealed_usage(c, t, t + 4); before = sealed_usage(c, t + 4, t + 8)
    if not CONTROL: sealed_usage(c, t - 36, t + 4)
    after = sealed_usage(c, t + 4, t + 8); say(before); say(after)
    return "the same sealed reply", "the same sealed reply" if before == after else "another"
run(main)
