#!/usr/bin/env python3
"""Runs the inbox protocol under random schedules, as designed and then with each mistake: model.py [SEEDS] [PATTERN]

A group is a committed list. What its leader has proposed may be committed at any later moment, in any order, or never.
Messages may be late, repeated or lost. Nothing here is the production code; the simulator runs that.
"""
import random
import re
import sys
from collections import namedtuple

SLACK, LATENESS, FUTURE, KEYS = 2, 5, 2, 8

MISTAKES = {
    "one_floor": "a home that is down holds every home",
    "names_early": "a release names an event's home while a split or a widening may yet move it",
    "newest_route": "an event's home is by the newest epoch, not by its logged_by",
    "past_ends": "`past` ends a delivery whose home is not settled",
    "split_early": "a held home takes a split before the tick that follows it",
    "widen_early": "a held home takes a widening before the tick that follows it",
    "seed_at_registration": "an inbox's time begins at the tick of its registration",
    "no_room_for_new": "floors leave no room for an inbox that has yet to register",
    "unregistered_stores": "an inbox stores before it has registered",
    "signs_off_undelivered": "an inbox signs off with events undelivered",
    "signs_off_unstopped": "an inbox signs off before its stop is committed",
    "valid_after_stop": "an entry that is committed after the stop is valid",
    "valid_when_overtaken": "an entry that is committed after a later time is valid",
    "retire_drops": "control drops an inbox that it retires",
    "closes_at_once": "the homes close while inboxes exist",
    "placed_when_closed": "an inbox is placed in a closed cluster",
    "trims_by_common": "an inbox drops its copies by the common floor",
    "replays_from_common": "a new leader delivers again only from the common floor",
    "never_trims": "copies stay until the inbox signs off",
    "archive_as_before": "archived_through is the least time of any home",
    "restore_keeps": "a restored control keeps the lost cluster's inboxes",
}

Event = namedtuple("Event", "identity time")
Copy = namedtuple("Copy", "event logged_by")
Promise = namedtuple("Promise", "event logged_by acked_at")
Reroute = namedtuple("Reroute", "kind after")
View = namedtuple("View", "revision ticks reroutes closed floors seats")
Seat = namedtuple("Seat", "registered retired")


class Broken(Exception):
    pass


def demand(holds, what):
    if not holds:
        raise Broken(what)


class Floors(namedtuple("Floors", "common named")):
    def of(self, home):
        return min(self.common, self.named.get(home, self.common))

    def least(self):
        return min([self.common, *self.named.values()])

    def merge(self, other, pick):
        return Floors(pick(self.common, other.common),
                      {home: pick(self.of(home), other.of(home)) for home in {*self.named, *other.named}})


def home_of(identity, reroutes):
    """Two homes at first. A split doubles them, and each widening sends half of the identities to the next home."""
    kinds = [each.kind for each in reroutes]
    key = identity % KEYS
    return (key + kinds.count("widen") * (key >= 4)) % (4 if "split" in kinds else 2)


class Home:
    """Its log is taken as always committed. It forgets no identity: the simulator covers that."""

    def __init__(self, world, number, time=0, reroutes=()):
        self.world, self.number, self.time, self.reroutes = world, number, time, reroutes
        self.view, self.closed = world.view(), False

    def advance(self):
        view, world = self.view, self.world
        floor = view.floors.of(self.number) if view.seats else view.ticks[-1]
        tick = next((t for t in view.ticks if self.time < t <= floor), None)
        if tick:
            self.time, self.closed = tick, view.closed
            early = lambda each: not view.seats or world.has(each.kind + "_early")
            given = tuple(each for each in view.reroutes if each.after < tick or early(each))
            self.reroutes = max(self.reroutes, given, key=len)
            split = next((each for each in self.reroutes if each.kind == "split"), None)
            if split and self.number < 2 and self.number + 2 not in world.homes:
                known = view.reroutes[:view.reroutes.index(split) + 1]
                world.homes[self.number + 2] = Home(world, self.number + 2, split.after, known)

    def judge(self, copy):
        event, counted = copy.event, self.world.counted
        if self.time > copy.logged_by:
            return "past"
        if home_of(event.identity, self.reroutes) != self.number:
            return "elsewhere"
        if event.identity not in counted:
            if self.closed or not self.time - LATENESS <= event.time <= self.time + FUTURE:
                return "not taken"
            counted[event.identity] = self.time
        return "counts"


class Inbox:
    def __init__(self, world, number):
        self.world, self.number = world, number
        self.time, self.stopped, self.copies = 0, False, []  # As committed.
        self.proposed, self.views = [], [world.view()]
        self.elect()

    def elect(self):
        self.view = self.world.random.choice(self.views[-4:])
        self.own_time, self.stopping = 0, False
        self.undelivered = dict.fromkeys(self.copies)  # With the home that each was last sorted to.
        if self.world.has("replays_from_common"):
            self.undelivered = {c: None for c in self.undelivered if c.logged_by >= self.view.floors.common}

    def hear(self, view):
        if view.revision > self.view.revision:
            self.view = view
            self.views.append(view)

    def advance(self, idle=False):
        seat, now, world = self.view.seats.get(self.number), self.view.ticks[-1], self.world
        self.own_time = max(self.own_time, self.time)
        if seat and (seat.registered or world.has("unregistered_stores")):
            if now > seat.registered - world.has("seed_at_registration"):
                self.own_time = max(self.own_time, now)
        self.stopping |= idle or bool(seat and seat.retired)
        if self.own_time > self.time or self.stopping > self.stopped:
            self.proposed.append((self.own_time, self.stopping, None))

    def store(self, event):
        if self.own_time and not self.stopping and self.own_time + SLACK - LATENESS <= event.time <= self.own_time + FUTURE:
            self.proposed.append((self.own_time, False, event))

    def commit(self, place=0):
        time, stop, event = self.proposed.pop(place)
        world = self.world
        if event and (time >= self.time or world.has("valid_when_overtaken")) and (not self.stopped or world.has("valid_after_stop")):
            copy = Copy(event, time + SLACK)
            self.copies.append(copy)
            self.undelivered[copy] = None
            world.promises.append(Promise(event, copy.logged_by, world.ticks[-1]))
        self.time, self.stopped = max(self.time, time), self.stopped or stop

    def is_settled(self, copy):
        return self.view.ticks[-1] >= copy.logged_by

    def home_for(self, copy):
        last = max(t for t in self.view.ticks if t <= copy.logged_by)
        in_force = [each for each in self.view.reroutes if each.after < last or self.world.has("newest_route")]
        return home_of(copy.event.identity, in_force)

    def deliver(self, copy):
        world, home, undelivered = self.world, self.home_for(copy), self.undelivered
        if self.is_settled(copy) and copy.logged_by < self.view.floors.of(home):
            del undelivered[copy]
            return

        def hear(verdict):
            if verdict == "counts" or verdict == "past" and world.has("past_ends"):
                undelivered.pop(copy, None)

        def arrive():
            if home in world.homes and home != world.down:
                verdict = world.homes[home].judge(copy)
                world.network.append(lambda: hear(verdict))

        world.network.append(arrive)

    def trim(self):
        floors, world = self.view.floors, self.world
        if not world.has("never_trims"):
            self.copies = [c for c in self.copies if c.logged_by >= (floors.common if world.has("trims_by_common") else floors.least())]

    def report(self):
        world = self.world
        floors = Floors(10**9 if self.stopped else self.time + SLACK, {})
        for copy in self.undelivered:
            named = (self.is_settled(copy) or world.has("names_early")) and not world.has("one_floor")
            floors = floors.merge(Floors(10**9, {self.home_for(copy): copy.logged_by}) if named else Floors(copy.logged_by, {}), min)
        stopped = self.stopped or self.stopping and world.has("signs_off_unstopped")
        drained = stopped and (not self.undelivered or world.has("signs_off_undelivered"))
        world.network.append(lambda: world.hear(self.number, floors, drained))


class World:
    def __init__(self, seed, mistake):
        self.random, self.mistake = random.Random(seed), mistake
        self.revision, self.ticks, self.reroutes, self.floors, self.seats = 0, [1], (), Floors(0, {}), {}
        self.closed = self.closing = False
        self.released, self.network, self.promises, self.counted, self.inboxes = {}, [], [], {}, {}
        self.placed, self.sent, self.down = 0, 0, None
        self.homes = {}
        self.homes.update({number: Home(self, number) for number in range(2)})

    def has(self, mistake):
        return self.mistake == mistake

    # Control

    def view(self):
        self.revision += 1
        return View(self.revision, tuple(self.ticks), self.reroutes, self.closed, self.floors, dict(self.seats))

    def raise_floors(self):
        floors = Floors(self.ticks[-1] + (20 if self.has("no_room_for_new") else SLACK), {})
        for number, seat in self.seats.items():
            if seat.registered:
                floors = floors.merge(self.released.get(number, Floors(seat.registered + SLACK, {})), min)
        if self.seats:
            self.floors = self.floors.merge(floors, max)

    def tick(self, gaps=True):
        self.raise_floors()
        self.ticks.append(self.ticks[-1] + (self.random.randint(2, 8) if gaps and self.random.random() < 0.15 else 1))

    def reroute(self, kind):
        if kind == "widen" or all(each.kind != kind for each in self.reroutes):
            self.reroutes += (Reroute(kind, self.ticks[-1]),)

    def place(self):
        if len(self.seats) < 2 and (not (self.closed or self.closing) or self.has("placed_when_closed")):
            self.seats[self.placed] = Seat(0, False)
            self.inboxes[self.placed] = Inbox(self, self.placed)
            self.placed += 1

    def hear(self, number, floors, drained):
        seat = self.seats.get(number)
        if seat and drained:
            self.drop(number)
        elif seat:
            self.released[number] = self.released.get(number, floors).merge(floors, max)
            self.seats[number] = seat._replace(registered=seat.registered or self.ticks[-1])

    def retire(self, number):
        if self.seats[number].registered and not self.has("retire_drops"):
            self.seats[number] = self.seats[number]._replace(retired=True)
        else:
            self.drop(number)

    def drop(self, number):
        del self.seats[number]
        if self.closing and not self.seats:
            self.closed, self.closing = True, False

    def close(self):
        self.closing = bool(self.seats) and not self.has("closes_at_once")
        self.closed = not self.closing
        for number in list(self.seats):
            self.retire(number)

    def tell(self, listener):
        view = self.view()
        if isinstance(listener, Inbox):
            self.network.append(lambda: listener.hear(view))
        else:
            self.network.append(lambda: setattr(listener, "view", max(listener.view, view, key=lambda v: v.revision)))

    def restore(self):
        """The cluster is lost with its inboxes. The homes come back as they were archived."""
        through = self.slowest() - (0 if self.has("archive_as_before") else SLACK + 1)
        self.promises = [promise for promise in self.promises if promise.acked_at < through]
        demand(all(p.event.identity in self.counted for p in self.promises), "an event that was acked before archived_through is lost")
        self.inboxes, self.network = {}, []
        if not self.has("restore_keeps"):
            self.seats, self.closing = {}, False

    # What must hold

    def slowest(self):
        unborn = [each.after for each in self.reroutes if each.kind == "split" and len(self.homes) < 4]
        return min([home.time for home in self.homes.values()] + unborn)

    def check(self):
        slowest = self.slowest()
        for promise in self.promises:
            if promise.logged_by < slowest or self.closed:
                demand(self.counted.get(promise.event.identity, 10**9) <= promise.logged_by, "a stored event is missing")

    def calm(self, rounds):
        for _ in range(rounds):
            self.tick(gaps=False)
            for home in list(self.homes.values()):
                self.tell(home)
                for _ in self.ticks:
                    home.advance()
            for inbox in self.live_inboxes():
                self.tell(inbox)
                inbox.advance()
                while inbox.proposed:
                    inbox.commit()
                for copy in list(inbox.undelivered):
                    inbox.deliver(copy)
                inbox.trim()
                inbox.report()
            while self.network:
                self.network.pop(0)()
            self.check()

    def recover(self):
        # Homes 2 and 3 are made by their parents, so only a home that has no heir to wait for is down.
        self.down = 0 if len(self.homes) == 4 or all(each.kind != "split" for each in self.reroutes) else None
        self.calm(1)  # Commits what is proposed, so that it counts below.
        target = self.ticks[-1] + SLACK + 1
        rounds = 12 + len({p.logged_by for p in self.promises if p.logged_by >= self.slowest()}) * 4
        self.calm(rounds)
        demand(all(home.time >= target for home in self.homes.values() if home.number != self.down), "a home that is up is stuck")
        self.down = None
        self.calm(rounds)
        demand(self.slowest() >= target, "time is stuck")
        demand(not any(inbox.copies for inbox in self.live_inboxes()), "copies stay on the disk")

    # The schedule

    def live_inboxes(self):
        return [inbox for number, inbox in self.inboxes.items() if number in self.seats]

    def act(self, action):
        r = self.random
        home = r.choice(list(self.homes.values()))
        # One that control has dropped goes on for a while, unaware.
        inbox = r.choice(list(self.inboxes.values())[-3:]) if self.inboxes else None
        if action in ("arrive", "repeat", "lose"):
            if self.network:
                place = r.randrange(len(self.network)) if r.random() < 0.3 else -1
                message = self.network[place] if action == "repeat" else self.network.pop(place)
                action == "lose" or message()
        elif action in ("tick", "raise_floors", "place", "close", "restore"):
            getattr(self, action)()
        elif action in ("split", "widen"):
            self.reroute(action)
        elif action == "reopen":
            self.closed = self.closing = False
        elif action == "control_fails":
            self.released = {}
        elif action == "outage":
            self.down = r.choice([None, home.number])
        elif action == "tell":
            self.tell(r.choice([home, inbox or home]))
        elif action == "home_advances":
            home.advance()
        elif not inbox:
            return
        elif action in ("advance", "elect", "trim", "report"):
            getattr(inbox, action)()
        elif action == "idle":
            inbox.advance(idle=True)
        elif action == "retire" and inbox.number in self.seats:
            self.retire(inbox.number)
        elif action == "store":
            self.sent += 1
            inbox.store(Event(self.sent, self.ticks[-1] + r.choice([0, 0, 0, 1, 2, -3, -4])))
        elif action == "commit" and inbox.proposed:
            inbox.commit(r.randrange(len(inbox.proposed)) if r.random() < 0.2 else 0)
        elif action == "deliver" and inbox.undelivered:
            inbox.deliver(r.choice(list(inbox.undelivered)))

    def run(self):
        usual = dict(arrive=60, repeat=1, lose=2, tick=2, raise_floors=4, place=1, tell=20, home_advances=20, advance=10, store=8,
                     commit=20, deliver=8, report=8, trim=2, elect=1.5, control_fails=0.3, outage=0.5, idle=0.15, retire=0.15,
                     split=0.15, widen=0.6, close=0.08, reopen=0.3, restore=0.04)
        weights = [weight * self.random.choice([0.2, 1, 1, 3]) for weight in usual.values()]
        for step, action in enumerate(self.random.choices(list(usual), weights, k=1500)):
            self.act(action)
            if step % 25 == 0:
                self.check()
        self.recover()


def first_failure(mistake, seeds):
    stored = 0
    for seed in range(seeds):
        world = World(seed, mistake)
        try:
            world.run()
        except Broken as broken:
            return f"seed {seed}: {broken}", stored
        stored += len(world.promises)
    return None, stored


def main():
    seeds = int(sys.argv[1]) if len(sys.argv) > 1 else 3000
    failure, stored = first_failure(None, seeds)
    print(f"| as designed | {failure or f'no failure in {seeds} seeds, with {stored} stored events'} |", flush=True)
    for mistake, words in MISTAKES.items():
        if re.search(sys.argv[2] if len(sys.argv) > 2 else "", mistake):
            caught, _ = first_failure(mistake, seeds)
            failure = failure or not caught
            print(f"| {words} | {caught or 'NOT CAUGHT'} |", flush=True)
    sys.exit(1 if failure else 0)


if __name__ == "__main__":
    main()
