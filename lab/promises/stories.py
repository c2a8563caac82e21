"""The strict parts. No fault is undone, and no admin acts, until the calls that must end have had their patience.

Each story returns the further promises that a clean record of it shows.
"""

import asyncio
import itertools
import json
import os
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager
from signal import SIGSTOP, SIGTERM

import faults
import judge
import record
from cluster import Broken
from guest import FLUSH, READ, STATUS, TRIM, WRITE, WRITE_ZEROES, Attachment, Guest, Link, Lost, Refused
from rig import MIB, PATIENCE_SECONDS, REPAIR_SECONDS, gateway_of, is_opened

HEAVY = {"mix": "writes", "depth": 32, "pause": 0, "most": 16}
LIES = [*faults.SERVER_LIES, "overlist", "lose-commits"]
COLLECTION_SECONDS = 90
# These leave a write that no reader can finish, so a read of its block may wait for a manager to close the log (P43).
UNFINISHED_LIES = "wrong-fingerprints", "forged-tags"


def usual_volumes(c):
    c.create("plain")
    c.create("sectors", unit=1024, size=4 * MIB)
    c.create("large", block=65536)
    c.create("shared", access="shared")


# (a) A crash of everything, from which f servers do not come back


def blackout(c):
    c.set_up(c.n)
    usual_volumes(c)

    def crash(dead, staged):
        # The guests die with their host, so nobody sends the unanswered writes again.
        load = c.load(**HEAVY, reconnects=False)
        time.sleep(random.uniform(0.5, 1.5))
        if staged:
            living = [name for name in c.servers if name not in dead]
            c.signal(SIGSTOP, *dead, *living[c.m - 1 :])
            time.sleep(0.3)
        c.crash(*c.nodes())
        c.unload(load)
        c.start(*(name for name in reversed(c.nodes()) if name not in dead))
        how = "with the last writes at m-1 servers" if staged else "under heavy writing"
        return c.must_end("P8 P20", f"everything is killed {how}, and {dead} stay dead")

    stalls = 0
    for number in c.rounds():
        dead = random.sample(c.servers, c.f)
        hung = crash(dead, staged=False)
        c.start(*dead)
        if hung:
            stalls += 1
            c.must_end("P22", "the dead are back")
        c.heal()
        if stalls == 2:
            break
    c.say(f"{stalls} of {number} crashes at a random moment left blocks unreadable")

    crash(random.sample(c.servers, c.f), staged=True)
    return "P45"


# (b) f faulty servers that stay, while the other nodes crash and restart


def stays(c):
    c.is_relayed = True
    c.set_up(c.n, store=lambda _: f"cache_bytes = {MIB}\n")
    usual_volumes(c)
    liars = c.servers[: c.f]
    c.faulty |= set(liars)
    for name in liars:
        faults.lie(c, name, "honest")

    correct = c.servers[c.f :]
    absences = {
        "dead": lambda: c.dead(*liars),
        "paused": lambda: c.paused(*liars),
        "cut from their peers": lambda: c.cut(liars, correct),
        "unheard by their peers": lambda: c.cut(liars, correct, both_ways=False),
        "cut from the gateways": lambda: c.cut(liars, c.gateways),
    }
    harms = [*LIES, *absences, "rot", "empty"]
    random.shuffle(harms)
    # However few rounds there are, one must have a lie for which the liars can be named.
    harms.sort(key=lambda harm: harm != "corrupt")
    stalls = 0
    for _, harm in zip(c.rounds(), itertools.cycle(harms)):
        with ExitStack() as fault:
            load = c.load(depth=3, pause=0.03)
            if harm in ("rot", "empty"):
                c.spoil_disks(liars, harm)
            else:
                fault.enter_context(absences[harm]() if harm in absences else c.lying(liars, harm))
            time.sleep(1)
            hung = c.must_end("P7" + " P25" * (harm == "rot"), f"{liars} are `{harm}`")
            if not hung:
                c.verdict("P7", c.unload(load), f"the load's calls end beside `{harm}`")
                blows = [blow(c, [name for name in c.nodes() if name not in liars]) for _ in range(3)]
                hung = c.must_end("P9 P20", f"{liars} stay `{harm}` after {'; '.join(blows)}")
            if not hung:
                volume = random.choice(["plain", "sectors", "large"])
                c.hand_over(volume)
                claim = f"{volume} gets a new holder beside `{harm}`"
                hung = c.must_end("P9 P20", claim, c.pieces([c.holder(volume)]))
                hung = hung or c.a_reader_must_read("P9 P20 P42", claim, volume, other_gateway(c, volume))
        c.scrub_and_heal() if harm == "rot" else c.heal()
        stalls += bool(hung)
        if load in c.processes:
            c.unload(load)
        if stalls == 3:
            break

    named = {suspect for suspect, _ in c.accusations()}
    c.verdict("P32", named & set(liars), f"of the liars {liars}, {sorted(named & set(liars))} were named")
    return "P40 P39 P45 P47 P48"


def stays_staged(c):
    """f servers are silent liars. The gateway crashes with f+1 correct servers that its last writes have not reached."""
    c.set_up(c.n)
    c.create("plain")
    liars, late = c.servers[: c.f], c.servers[c.f : 2 * c.f + 1]
    c.faulty |= set(liars)
    with c.lying(liars, "silent"):
        with c.paused(*late):
            c.hung(c.some_writes(c.attached), patience=0.1, width=24)
            c.crash("g0", *late)
            c.start("g0", *late)
        c.must_end("P9 P20", f"{liars} stay `silent`, and g0 and {late} restart")
    c.must_end("P22", "the liars answer again")
    return "P45"


def turns(c):
    """The gateway dies just after some acknowledgements. Every disk is then lost in turn, as soon as plain `status` is ok."""
    c.set_up(c.n, store=lambda _: f"cache_bytes = {MIB}\n")
    usual_volumes(c)
    c.faulty |= set(c.servers)
    for _ in c.rounds():
        c.copy_disks(c.servers)
        load = c.load(**{**HEAVY, "depth": 8}, reconnects=False)
        time.sleep(random.uniform(0.3, 1))
        c.crash("g0")
        c.signal(SIGTERM, load)
        order = random.sample(c.servers, c.n)
        for first in range(0, c.n, c.f):
            c.spoil_disks(names := order[first : first + c.f], how := random.choice(["old", "empty"]))
            if not c.soon(c.are_groups_ok, REPAIR_SECONDS):
                c.verdict("P24", False, f"{names} are back with {how} disks, and not in sync: {c.status()['reasons']}")
                break
        c.start("g0")
        if c.must_end("P11 P28", "every disk was emptied or rolled back, in turn"):
            break
        c.heal()
    return "P11 P28 P45"


def turns_staged(c):
    """Two disks are lost in turn, with `ok` between them, while one server alone has a dead holder's last commit and last writes.

    One server misses some acknowledged writes, small and large. The holder packs them, which lets the log's members drop them,
    and begins a commit that only one server hears of. The first disk returns to a time before that, and the second is emptied.
    """
    c.set_up(c.n, gateways=1)
    c.create("plain")
    c.faulty |= set(c.servers)
    for name in c.servers:
        faults.lie(c, name, "honest")

    def lose_disk(name, how):
        with c.dead(name):
            c.soon(lambda: not c.are_groups_ok())
            shutil.rmtree(c.disk(name))
            if how == "old":
                (c.directory / name / "old").rename(c.disk(name))
        is_ok = c.soon(c.are_groups_ok, REPAIR_SECONDS)
        return c.verdict("P24", is_ok, f"{name} gets in sync from an {how} disk {c.status()['reasons']}")

    for _ in c.rounds(0.5):
        slow, committer, first, second, *_ = order = random.sample(c.servers, c.n)
        writes = c.some_writes(c.attached, 4)
        with c.lying([slow], "silent"):
            c.must_end("P7", f"{slow} misses some writes", writes)
            time.sleep(0.5)
            c.copy_disks([first])
            with c.lying(order[2:], "lose-commits"):
                c.hung(c.some_writes(c.attached, 200) + c.pieces(c.attached, WRITE, 0.5, 0.75), patience=0.5)
                time.sleep(1.5)
                with c.lying(order[2:], "silent"):
                    c.hung(writes, patience=0.5)
                    c.crash("g0")
                    time.sleep(0.5)

        has_healed = lose_disk(first, "old") and lose_disk(second, "empty")
        c.start("g0")
        claim = f"only {committer} had a dead holder's last commit and writes, and {first} and {second} lost their disks in turn"
        if c.must_end("P1 P28", claim) or not has_healed:
            break
        c.heal()
    return "P11 P45"


def liars_in_turn(c):
    """A holder dies with writes that half of the log's members or more have, the first liar among them. That server hides them from the next
    holder, who does not hear some others either. It is then correct again, and in sync. Another server lies, or returns on a disk that
    has those writes, and the volume changes hands again. Nobody writes those blocks meanwhile, so they must not change."""
    c.is_relayed = True
    c.set_up(c.n + 1)
    c.create("plain", size=2 * MIB)
    c.faulty |= set(c.servers)
    for name in c.servers:
        faults.lie(c, name, "honest")
    members = lambda: [server["name"] for server in c.ask("server", "list") if server["groups"]]

    for _ in c.rounds():
        old, order = c.holder("plain"), random.sample(members(), c.n)
        first, second, skipped = (order[index * c.f : (index + 1) * c.f] for index in range(3))
        others = [name for name in c.servers if name not in first + skipped]
        forgetful = random.choice([[], second, second + order[-c.f :]])
        gateway, writes = gateway_of(old), c.some_writes([old], 8)
        c.copy_disks(forgetful)

        late = random.sample([name for name in others if name not in second], random.choice([0, c.f, 2 * c.f, 2 * c.f]))
        with ExitStack() as late_appends:
            with c.lying(skipped, "silent"), c.lying(others, "lose-commits"):
                late_appends.enter_context(c.cut([gateway], late, both_ways=False))
                with c.cut(c.servers, [gateway], both_ways=False):
                    c.hung(writes, patience=0.5, width=8)
                    c.crash(gateway)
                time.sleep(0.3)

            # The disks that return without the writes are lost in turn, and the copies that are kept have the writes.
            for name in forgetful:
                with c.dead(name):
                    c.soon(lambda: not c.are_groups_ok())
                    for source, target in ("data", "new"), ("old", "data"), ("new", "old"):
                        (c.directory / name / source).rename(c.directory / name / target)
                c.heal()
            if not forgetful:
                c.copy_disks(second)

            # `attach` waits for a close, so only a restart can have its first reads answered without 2f servers.
            lie, restarts = random.choice(["stale", "zeros"]), random.random() < 0.4
            heir, unheard = gateway if restarts else other_gateway(c, "plain"), order[3 * c.f : (4 + restarts) * c.f]
            with c.lying(first, lie), ExitStack() as deafness, c.cut(first, c.servers), ThreadPoolExecutor(1) as pool:
                deafness.enter_context(c.cut([heir], unheard))
                if restarts or random.random() < 0.5:
                    late_appends.close()
                    time.sleep(0.3)
                takeover = None if restarts else pool.submit(c.hand_over, "plain")
                # Beside a liar and servers that are cut off there may be no quorum, so a close or a read may wait.
                # Such a close must then end beside the liar alone.
                if takeover and wait([takeover], 20).not_done:
                    c.say(f"the close waits beside {first}, so {heir} now hears {unheard}")
                    deafness.close()
                takeover.result() if takeover else c.start(gateway)
                waiting = c.hung(reads := [(c.holder("plain"), READ, *write[2:]) for write in writes], patience=3, width=8)
        claim = f"{first} were `{lie}`, {unheard} unheard, {forgetful} rolled back, and {len(waiting)} reads waited"
        hung = c.must_end("P9", claim, reads)
        c.start(*{gateway} - set(c.processes))
        c.heal()

        drained = random.choice([None, second[0]])
        if drained:
            c.do("server", "drain", drained, "--no-wait")
        harm = random.choice(["old", random.choice(LIES)])
        with c.lying(second, "honest" if harm == "old" else harm):
            if harm == "old":
                c.spoil_disks(second, harm)
            hung = hung or c.must_end("P9", f"then {second} are `{harm}`, and {drained} drains", c.pieces(c.attached))
            c.hand_over("plain")
            hung = hung or c.must_end("P9", "and the volume changes hands again", c.pieces(c.attached))
        if drained:
            c.attempt("server", "drain", drained, "--cancel")
        c.heal()
        if hung or c.must_end("P9", "all are correct again"):
            break
        c.heal()
    return "P39 P40"


def other_gateway(c, volume):
    return "g1" if gateway_of(c.holder(volume)) == "g0" else "g0"


def blow(c, nodes):
    """A passing fault of any of the nodes, amid heavy writing."""
    victims = random.sample(nodes, random.choice([1, 2, 3, len(nodes) // 2, len(nodes)]))
    how = random.choice(["killed", "killed", "killed", "paused", "cut off"][: 5 if c.is_relayed else 4])
    load = c.load(**{**HEAVY, "depth": 8}, reconnects=False)
    time.sleep(random.uniform(0.3, 0.8))
    if how == "killed":
        c.signal(SIGSTOP, *victims)
    cut_off = lambda *victims: c.cut(victims, [name for name in nodes if name not in victims])
    with {"killed": c.dead, "paused": c.paused, "cut off": cut_off}[how](*victims):
        c.signal(SIGTERM, load)
        time.sleep(random.choice([0.1, 0.5, 2]))
    # The next blow may come at once. Whatever is still unanswered then is judged by the reads that follow.
    time.sleep(random.random())
    return f"{victims} {how}"


# (c) A server that has fallen behind, while the load lasts


def behind(c, store, volume_mib, load, absence):
    c.set_up(c.n, gateways=1, store=lambda _: store)
    c.create("plain")
    uris = []
    for name in "busy0", "busy1", "busy2", "busy3":
        c.do("volume", "create", name, "--size", volume_mib * MIB, "--code", c.code)
        uris.append(c.do("volume", "attach", name, "--node", "g0"))

    # The generator checks its own answers, and is faster than the recorder.
    generator = ["stonework-lab", "nbd-load", *uris, "--threads", "1", "--no-read-back"]
    if (filled := c.run(*generator, "--passes", 1, "--rate", 10, "--duration", 1)).returncode:
        raise Broken(filled.stderr)
    c.commands["generator"] = [*generator, "--passes", "0", *load, "--duration", "100000"]
    c.heal()
    c.start("generator")
    recorded = c.load(depth=2, pause=0.05, mix="overwrites")

    for fault in c.paused, c.dead:
        time.sleep(3)
        with fault("s0"):
            time.sleep(absence)
        began, claim = time.monotonic(), f"s0 was {fault.__name__} for {absence} s under the load `{' '.join(load)}`"
        is_ok = c.is_ok_within(REPAIR_SECONDS)
        state = "is in sync" if is_ok else f"still is not in sync ({c.status()['reasons']})"
        c.verdict("P24", is_ok, f"{claim}, and after {time.monotonic() - began:.0f} s {state}")
        if not is_ok:
            with c.paused(*c.servers[1 : 1 + c.f]):
                c.must_end("P7", "f other servers are silent beside the one that is behind")
            break

    c.verdict("P22", c.processes["generator"].poll() is None, "the generator has had no error and no wrong answer")
    c.end(SIGTERM, "generator")
    c.verdict("P7", c.unload(recorded), "the load's calls end")
    began = time.monotonic()
    c.heal()
    c.say(f"without load the health is ok after {time.monotonic() - began:.0f} s")
    with c.dead(*c.servers[1 : 1 + 2 * c.f]):
        c.must_end("P28", "once the health is ok, reads that need s0 end", c.pieces(c.attached))


def behind_cached(c):
    behind(c, "", 32, ["--pattern", "overwrite", "--depth", "32"], 10)


def behind_lived_in(c):
    behind(c, f"cache_bytes = {MIB}\ncapacity_bytes = {96 * MIB}\n", 60, ["--pattern", "overwrite", "--depth", "32"], 10)


def behind_light(c):
    behind(c, f"cache_bytes = {MIB}\ncapacity_bytes = {64 * MIB}\n", 40, ["--pattern", "randwrite", "--rate", "300"], 35)


def tail(c):
    """The p99.9 latency of reads beside one slow server. A busy machine misses the target with no fault at all, and then gives no verdict.

    So each measurement lies between two without the fault. All three pass through the liar's proxy.
    """
    c.set_up(c.n, gateways=1)
    c.create("plain")
    faults.lie(c, "s0", "honest")
    c.faulty.add("s0")
    c.do("volume", "create", "busy", "--size", 64 * MIB, "--code", c.code)
    uri = c.do("volume", "attach", "busy", "--node", "g0")

    def ratio(passes=0):
        load = "--pattern", "randread", "--rate", 2000, "--duration", 5, "--passes", passes, "--threads", 1, "--no-read-back"
        if (result := c.run("stonework-lab", "nbd-load", uri, *load, "--json")).returncode:
            raise Broken(result.stderr)
        latency = json.loads(result.stdout)["steps"][0]["read"]
        return latency["p999_us"] / latency["p50_us"]

    ratio(passes=1)
    slow = {"silent": lambda: c.lying(["s0"], "silent"), "stuttering": lambda: c.lying(["s0"], "stutter"), "paused": lambda: c.paused("s0")}
    results, before = {}, ratio()
    for how, fault in slow.items():
        with fault():
            beside = ratio()
        c.heal()
        after = ratio()
        claim = f"beside a {how} server the p99.9 is {beside:.1f} times the median, and with no fault {before:.1f} and {after:.1f} times"
        results[claim], before = beside <= 3 or (None if max(before, after) > 3 else False), after
    for claim, holds in results.items():
        is_judged = holds is False or all(results.values())
        c.verdict("P16", holds, claim) if is_judged else c.say("no verdict:", claim)
    c.must_end("P7", "another volume works")


# (d) Nobody lies, and nothing is lost, so nobody may be accused


def accused(c):
    c.is_relayed = True
    c.set_up(c.n, store=lambda _: f"cache_bytes = {MIB}\n")
    usual_volumes(c)
    loads = c.load(depth=6, pause=0.005), c.load(depth=8, pause=0.1, mix="reads", most=2048, share=1)
    nodes = c.servers + c.gateways
    # One bad link: s0 misses one sharer's writes, and the other sharer reads them.
    with c.cut(["g0"], ["s0"]):
        time.sleep(30)
    c.say("accused after one link was cut for 30 s:", c.accusations())
    for _ in c.rounds():
        victims = random.sample(nodes, random.choice([1, 1, 2, len(nodes) // 2]))
        others = [name for name in nodes if name not in victims]
        how, fault = random.choice(
            [
                ("paused", lambda: c.paused(*victims)),
                ("killed", lambda: c.dead(*victims)),
                ("cut off", lambda: c.cut(victims, others)),
                ("unheard", lambda: c.cut(victims, others, both_ways=False)),
                ("deaf", lambda: c.cut(others, victims, both_ways=False)),
            ]
        )
        c.say(victims, how, "for", seconds := random.choice([0.5, 2, 5, 12]), "s")
        with fault():
            time.sleep(seconds)
        time.sleep(random.uniform(1, 3))
    c.must_end("P22", "all faults have ended")
    c.verdict("P22", c.unload(*loads), "the load's calls go on by themselves")
    return "P47 P48"


# (e) Sharers and readers, beside a lying sharer and without the manager


def sharers(c):
    c.set_up(c.n, gateways=3)
    c.create("shared", access="shared")
    # That begins an empty log, which the writes without a manager fit. `without_manager` goes on until they do not.
    with held_alone(c, "shared"):
        pass
    c.give("shared", "g2", "read-only")

    load = c.load(depth=8, pause=0.002, mix="reads")
    time.sleep(1)
    with c.dead("manager"):
        c.must_end("P43", "two sharers and a reader have no manager")
        c.verdict("P43", c.unload(load), "their load's calls end")
    c.heal()

    # A sharer dies amid its writes, which reach only some servers.
    survivors = [each for each in c.attached if gateway_of(each) != "g0"]
    loads = c.load(c.attached[:1], **HEAVY, reconnects=False), c.load(survivors, depth=2, share=0.05)
    time.sleep(1)
    with c.paused(*c.servers[: c.f + 1]):
        time.sleep(0.3)
        c.crash("g0")
    left = lambda: sum(c.metric(name, "server_log_bytes") for name in c.servers)
    time.sleep(5)
    before = left()
    generation = c.ask("volume", "show", "shared")["generation"]
    c.soon(lambda: c.ask("volume", "show", "shared")["generation"] > generation, 30)
    c.verdict("P42", c.unload(*loads), "the other sharer and the reader go on")
    is_collected = c.soon(lambda: not left(), COLLECTION_SECONDS)
    c.verdict("P52 P12", is_collected, f"of {before:.0f} bytes in the log of a dead sharer, {left():.0f} remain")
    c.start("g0")
    c.must_end("P42", "the dead sharer is back")

    # Detaching a writer closes the log, which g1 has yet to learn. It may wait for the manager only if that close has not ended.
    for has_ended in False, True:
        with c.paused("g1"):
            for each in [each for each in reversed(c.attached) if gateway_of(each) != "g1"]:
                c.detach(each)
            if has_ended:
                c.verdict("P52", c.soon(lambda: not left()), "the log of a detached sharer is closed")
            c.kill("manager")
        time.sleep(1)
        if has_ended:
            c.must_end("P43", "the manager dies just after a close")
        else:
            c.hung(c.pieces(c.attached), patience=3)
        c.start("manager")
        if not has_ended:
            c.must_end("P43", "the manager died just after another sharer was detached, and is back")
            c.must_end("P42", "that sharer returns", c.some_writes([c.give("shared", "g0", "shared")]))
    c.detach(c.attached[0])
    c.heal()

    (c.directory / "keys").mkdir()
    for name in c.servers:
        shutil.copy(c.directory / name / "servers" / f"{name}.key", c.directory / "keys")
    modes = "partial-commit junk-hashes mixed-blocks wrong-fingerprints never-commit forged-tags".split()
    for mode, in_league in ("largest-stamp", False), *itertools.product(modes, [False, True]):
        beside_a_lying_sharer(c, mode, in_league)
        if mode in UNFINISHED_LIES:
            beside_a_lying_sharer(c, mode, in_league, has_manager=True)
    return "P42"


def beside_a_lying_sharer(c, mode, in_league, has_manager=False):
    """`lie-client` attacks a volume of its own. Pipes in place of two key files stop it just before and after that."""
    keys, block = c.directory / "keys", 3
    liar_key, witness_key = keys / f"liar-{mode}.key", keys / f"witness-{mode}.key"
    c.faulty |= {f"liar-{mode}", c.do("key", "generate", keys / "next.key")}
    os.mkfifo(liar_key, 0o600)
    flags = "--admin", c.admin, "--keys", "keys", "--code", c.code, *["--league"] * in_league
    c.commands["liar"] = ["stonework-lab", "lie-client", *flags, mode]
    c.start("liar")

    if not (pipe := c.soon(lambda: is_opened(liar_key))):
        raise Broken("the lying client does not start")
    volume = next(each["name"] for each in c.ask("volume", "list") if each["name"].startswith(f"lie-{mode}"))
    c.volumes[volume] = 4096, 4096, "shared", 4 * MIB
    both = [c.give(volume, gateway, "shared") for gateway in ("g0", "g1")]
    witness_key.unlink()
    os.mkfifo(witness_key, 0o600)
    os.write(pipe, (keys / "next.key").read_bytes())
    (keys / "next.key").rename(liar_key)
    os.close(pipe)
    if not (pipe := c.soon(lambda: is_opened(witness_key), 120)):
        raise Broken(f"the attack {mode} does not end")
    c.kill("liar")
    os.close(pipe)

    # The liar's bytes are not the recorder's, so the judge is not told of this volume.
    def read(attachment, patience, block):
        async def call():
            link = await Link.open(attachment.uri)
            return hash(await link.send([(READ, block * 4096, 4096, b"")])[0])

        try:
            return asyncio.run(asyncio.wait_for(call(), patience))
        except (asyncio.TimeoutError, Lost, Refused):
            return None

    def read_both(may_wait, block=block):
        values = [read(each, 1 if may_wait else PATIENCE_SECONDS, block) for each in both]
        return [value for value in values if value is not None or not may_wait]

    may_wait = mode in UNFINISHED_LIES and not has_manager
    mode += " --league" * in_league
    claim = f"after `{mode}`, and with {'a' if has_manager else 'no'} manager,"
    with c.dead(*["manager"] * (not has_manager)):
        values = read_both(may_wait)
        for first in range(c.n):
            with c.paused(*(c.servers * 2)[first : first + c.f]):
                # A league already has the f faulty servers. Without f more there may be no quorum, so a read may wait.
                values += read_both(may_wait or in_league)
            if None in values:
                break
        # A half-committed version takes effect when a reader first meets it. A value that has gone must not return.
        runs = [value for value, _ in itertools.groupby(values)]
        values += read_both(False, block=1000) if may_wait else []
        c.verdict("P10 P43", None not in values, f"{claim} {'another' if may_wait else 'its'} block can be read")
        c.verdict("P5", len(runs) == len(set(runs)), f"after `{mode}`, the reads see {len(runs)} values in turn")
        calls = [(each, WRITE, block, 1) for each in both]
        c.must_end("P10 P43", f"{claim} correct sharers overwrite its block", calls)
    c.must_end("P10", f"after `{mode}`, and with the manager, they do", calls)
    for each in both:
        c.retire(each)
    c.do("volume", "delete", volume, "--force", "--purge")
    for key in liar_key, witness_key:
        c.do("node", "remove", key.stem)
        key.unlink()
    c.heal()


# (f) What real guests send, on the sockets that they use


def guests(c):
    c.set_up(c.n)
    c.create("sectors", unit=512, size=8 * MIB)
    c.create("large", unit=512, block=65536, size=8 * MIB)
    c.create("shared", access="shared")
    c.create("shared-sectors", unit=512, access="shared", size=4 * MIB)
    guests_amid_faults(c)
    refusals(c)
    return "P39 P40 P41 P44 P45 P46 P47 P48"


def coded_space(c):
    """Servers allocate slots ahead of need, and reuse free ones. So this counts the pages that are written on new disks."""
    c.set_up(c.n, gateways=1)
    c.create("bulk", size=64 * MIB, fill=1)
    c.heal()
    time.sleep(5)

    def written(path):
        with open(path, "rb") as file:
            return sum(len(page) for page in iter(lambda: file.read(4096), b"") if page != bytes(len(page)))

    ratio = sum(written(path) for name in c.servers for path in c.disk(name).iterdir()) / (64 * MIB)
    c.verdict("P13", 1 < ratio < 2, f"new data takes {ratio:.2f} times its size")
    c.must_end("P13", "and is all there")


def codes(c):
    c.set_up(20)
    for code, block in ("4+2", 8192), ("8+2", 16384), ("8+4", 65536), ("16+4", 4096), ("16+4", 32768):
        c.create(f"v{code.replace('+', '-')}-{block}", unit=512, block=block, size=4 * MIB, code=code)
    guests_amid_faults(c)
    return "P15 P39 P40 P45 P46 P47 P48"


def sparse(c):
    """A block is the only one in its extent, and its gateway dies just after the acknowledgement. The next user's first
    request is for the status of a large range, or to trim it, and neither may take the extent for an empty one."""
    c.set_up(c.n)
    size, extent = 16 << 40, 4 * MIB
    c.create("small", size=size, fill=0)
    c.create("large", unit=65536, block=65536, size=size, fill=0)
    liars, correct = c.servers[: c.f], c.servers[c.f :]
    c.faulty |= set(liars)
    for name in liars:
        faults.lie(c, name, "honest")

    for _ in c.rounds():
        volume = random.choice(list(c.volumes))
        old = c.holder(volume)
        units, extents = extent // old.unit, 3 if volume == "small" else 40
        first = random.randrange(size // extent - extents) * units
        writes = [(old, WRITE, first + index * units + random.randrange(units), 1) for index in range(extents)]
        harm = random.choice(["honest", "honest", "empty", "zeros", "stale", "forget"])
        restarted = random.choice([[], random.sample(correct, 1), correct])
        successor = random.choice(["none", "restart", "force", "steward"])
        command = STATUS if successor == "steward" else random.choice([STATUS, TRIM])
        c.say(volume, harm, restarted, successor, command)

        with c.lying(liars, "honest" if harm == "empty" else harm):
            c.must_end("P7", "lone blocks are written", writes)
            c.crash(*[gateway_of(old)] * (successor != "none"), *restarted)
            if harm == "empty":
                c.spoil_disks(liars, harm)
            c.start(*restarted, *[gateway_of(old)] * (successor == "restart"))
            if successor == "steward":
                c.detach(old)
                user = c.give(volume, "g1" if gateway_of(old) == "g0" else "g0", "read-only")
            else:
                if successor == "force":
                    c.hand_over(volume)
                user = c.holder(volume)
            reads = [(user, READ, *write[2:]) for write in writes]
            for calls in [(user, command, first, extents * units)], reads, [(user, STATUS, first, extents * units)]:
                c.must_end("P9", f"lone blocks are used beside `{harm}`, after {restarted} and {successor}", calls)

        c.start(*{gateway_of(old)} - set(c.processes))
        if successor == "steward":
            c.detach(user)
            c.give(volume, "g0", "exclusive")
        c.heal()
        c.must_end("P22", "and again", [(c.holder(volume), READ, *write[2:]) for write in writes])
    return "P47 P48"


def guests_amid_faults(c):
    exclusive = [volume for volume, (_, _, access, _) in c.volumes.items() if access == "exclusive"]
    start = lambda each: c.load([each], depth=4, pause=0.02, connections=2, hangs_up=1.5, most=1024)
    loads, former = {each: start(each) for each in c.attached}, []
    for _ in c.rounds():
        time.sleep(random.uniform(0.5, 2))
        volume, server = random.choice(exclusive), random.choice(c.servers)
        event = random.choice(["gateway", "gateway", "server", "pause", "all", "force", "standby"])
        c.say(event, volume, server)
        if event in ("gateway", "server", "all"):
            victims = {"gateway": [random.choice(c.gateways)], "server": [server], "all": c.nodes()}[event]
            c.crash(*victims)
            time.sleep(random.random())
            c.start(*victims)
        elif event == "pause":
            # Writes pile up behind the missing quorum, and their connections hang up meanwhile.
            with c.paused(*random.sample(c.servers, len(c.servers) - c.m)):
                time.sleep(2)
        else:
            old, standby = c.holder(volume), None
            if event == "standby":
                standby = c.give(volume, other_gateway(c, volume), "standby")
                c.must_end("P41", "a standby reads", c.pieces([standby]))
                attempt(standby, FLUSH, 0, 0)
                c.must_end("P41", "and after its flush the holder still writes", c.some_writes([old]))
            if c.hand_over(volume, standby):
                c.verdict("P41", False, "a standby's first write hangs")
                break
            loads[c.holder(volume)] = start(c.holder(volume))
            # The old holder's guest keeps its connections, or keeps dialling, through the next two takeovers.
            former.append(loads.pop(old))
            if len(former) > 2:
                c.unload(former.pop(0))
    c.must_end("P22 P45", "all faults have ended")
    c.verdict("P22 P45", c.unload(*loads.values(), *former), "every reconnecting guest's calls end")


def attempt(attachment, command, offset, length):
    """An unrecorded request. Returns whether it is carried out."""

    async def call():
        link = await Link.open(attachment.uri)
        await link.send([(command, offset, length, b"x" * length * (command == WRITE))])[0]

    try:
        asyncio.run(asyncio.wait_for(call(), PATIENCE_SECONDS))
        return True
    except (Lost, Refused):
        return False


def refusals(c):
    """The reads at the end show that none of these took effect."""
    holder, sharer = c.holder("sectors"), next(each for each in c.attached if each.role == "shared")
    reader = c.give("sectors", other_gateway(c, "sectors"), "read-only")
    bad = [(sharer, WRITE, 256, 256), (sharer, WRITE_ZEROES, 256, 256), (reader, WRITE, 512, 512), (reader, TRIM, 512, 512)]
    bad += [(reader, WRITE, 0, 4096), (holder, WRITE, 8 * MIB - 512, 1024), (holder, TRIM, 8 * MIB - 512, 1024)]
    c.verdict("P49", not any(attempt(*request) for request in bad), f"{len(bad)} bad requests are refused")

    secret = lambda each: each.uri.split("/")[3].split("?")[0]
    others = ["", "sectors", *(secret(each) for each in c.attached if each != holder)]
    opens = lambda name: attempt(holder._replace(uri=holder.uri.replace(secret(holder), name)), READ, 0, 4096)
    c.verdict("P44", opens(secret(holder)) and not any(map(opens, others)), "a socket opens its own attachment alone")
    c.must_end("P42 P49", "a reader has joined")


# (g) Full disks, and volumes that change hands on them


def full(c, capacities):
    size = lambda index: f"cache_bytes = {MIB}\ncapacity_bytes = {capacities(index) * MIB}\n"
    c.set_up(c.n, gateways=3, gateway_settings="wait_for_room_seconds = 1\n", store=size)
    c.create("written", fill=1)
    c.create("half", size=16 * MIB, fill=0.5)
    c.create("hog", size=256 * MIB, fill=0)
    hog = c.attached.pop()
    record.mark(c.history, "new-from", "hog", 0)
    record.mark(c.history, "new-from", "half", 8 * MIB // 4096)
    c.heal()

    pieces = c.pieces([hog], WRITE)
    taken = next(first for first in range(0, len(pieces), 16) if c.hung(pieces[first : first + 16]))
    c.hung(pieces[taken : taken + 32])
    c.say(f"new blocks are refused after {taken // 4} MiB")

    overwrites = lambda: c.some_writes([c.holder("written")], share=1) + c.some_writes([c.holder("half")], share=0.5)
    everything = lambda: c.pieces(c.attached) + overwrites()
    c.must_end("P35", "the disks are full", everything())

    stalls = 0
    for _ in c.rounds():
        # The guest of `half` also writes new blocks, which are refused.
        load = c.load(mix="overwrites", depth=16, pause=0.002, share=1, most=16, reconnects=False)
        time.sleep(random.uniform(1, 2.5))
        restarted = random.choice([[], random.sample(c.servers, 1), random.sample(c.servers, 2), c.servers])
        gateway = gateway_of(c.holder("half"))
        c.crash(gateway, *restarted)
        c.start(gateway, *restarted)
        c.unload(load)
        if random.random() < 0.5:
            c.hand_over("half")
        claim = f"on full disks the holder was killed amid writes, and {restarted or 'no servers'} restarted"
        if c.must_end("P36", claim, everything()) or c.a_reader_must_read("P36 P42", claim, "half", "g2"):
            stalls += 1
            c.must_end("P35", "the unwritten half is trimmed", c.pieces([c.holder("half")], TRIM, 0.5, 1))
        if stalls == 2:
            break

    on_disk = lambda name: sum(file.stat().st_blocks * 512 for file in c.disk(name).iterdir()) / MIB
    sizes = {name: round(on_disk(name), 1) for name in c.servers}
    c.verdict("P37", all(sizes[name] <= capacities(i) for i, name in enumerate(c.servers)), f"the disks take {sizes} MiB")
    c.must_end("P35", "all that the full disks took can be read", [(hog, READ, *call[2:]) for call in pieces[:taken]])
    c.must_end("P35", "a trim is taken", [(hog, TRIM, 0, 256 * MIB // 4096)])
    c.heal()
    c.must_end("P37", "and makes room for new blocks", c.pieces([c.holder("half")], WRITE))
    c.must_end("P24", "the cluster has healed")
    return "P35 P40"


def full_even(c):
    return full(c, lambda _: 32)


def full_uneven(c):
    """f+1 servers are full, which is enough to refuse a write. The others store it."""
    return full(c, lambda index: 32 if index <= c.f else 96)


def full_and_dead(c):
    """The groups write past f full servers, as they may. Then f others die, and the holder's gateway restarts."""
    c.set_up(c.n, gateway_settings="wait_for_room_seconds = 1\n", store=lambda index: f"capacity_bytes = {(256, 32)[index < c.f] * MIB}\n")
    c.create("first", size=128 * MIB, fill=1)
    c.attached.pop()
    c.create("plain", fill=1)
    record.mark(c.history, "new-from", "plain", 0)
    c.say("status:", c.status()["reasons"])

    with c.dead(*c.servers[-c.f :]):
        c.must_end("P7", "f servers are full and f are dead; reads", c.pieces(c.attached))
        c.must_end("P35", "f servers are full and f are dead; overwrites", c.some_writes(c.attached, 8))
        load = c.load(**HEAVY, reconnects=False)
        time.sleep(1.2)
        c.crash("g0")
        c.start("g0")
        c.unload(load)
        c.must_end("P36", "f servers are full, f are dead, and the gateway restarts", c.pieces(c.attached))
    c.must_end("P22", "the dead are back")


def full_and_forgetful(c):
    """The groups have written past a full server, which is therefore not in sync. Its disk then rots, and is emptied.

    It must get back what it held, which the reads that need its pieces show. An empty disk cannot know which blocks it held,
    so there it must get back as many, but for a fifth.
    """
    size = lambda index: f"capacity_bytes = {(256, 32)[index == 0] * MIB}\n"
    c.set_up(c.n, gateways=1, gateway_settings="wait_for_room_seconds = 1\n", store=size)
    c.create("plain", size=160 * MIB, fill=1)
    c.faulty.add("s0")
    samples = [(*call[:3], c.m) for call in c.pieces(c.attached)[::2]]
    s0 = lambda: next(server for server in c.ask("server", "list") if server["name"] == "s0")

    def held():
        # A row needs s0 unless the paused servers have just its parity, which cannot be true of both sets.
        unanswered = []
        for paused in c.servers[1 : 1 + 2 * c.f], c.servers[-2 * c.f :]:
            with c.paused(*paused):
                unanswered += c.hung(samples, patience=3, width=len(samples))
            c.must_end("P22", "all servers answer again", samples)
        return set(samples) - set(unanswered)

    before = held()
    if not 0 < len(before) < len(samples):
        raise Broken(f"s0 must hold some blocks and lack others, but it has {len(before)} of {len(samples)}")

    # Rot in the journal would lose the whole disk, which the next step plays.
    with c.dead("s0"):
        for path in c.disk("s0").glob("slots-*"):
            data = bytearray(path.read_bytes())
            with open(path, "r+b") as file:
                for at in (at for at in random.sample(range(len(data)), len(data) >> 14) if data[at]):
                    os.pwrite(file.fileno(), bytes([data[at] ^ 1]), at)
    c.soon(lambda: s0()["up"])
    damaged = c.ask("scrub")["damaged"]
    is_repaired = c.soon(lambda: held() >= before, REPAIR_SECONDS)
    c.verdict("P24 P25", damaged and is_repaired, f"a scrub finds {damaged} damaged, and a full server then lacks {len(before - held())} of its {len(before)} samples")

    c.spoil_disks(["s0"], "empty")
    is_refilled = c.soon(lambda: len(held()) >= 0.8 * len(before), REPAIR_SECONDS)
    c.verdict("P24", is_refilled, f"a full server had {len(before)} samples, and after an empty disk it has {len(held())}")
    c.verdict("P28", c.status()["health"] != "ok", "and the health is not ok while it lacks the others")

    c.must_end("P35", "most blocks are trimmed", c.pieces(c.attached, TRIM, end=0.75))
    c.heal()
    c.verdict("P24 P28", held() == set(samples), "once it has room, it has every block")
    return "P11"


def full_scattered(c):
    """On full disks a guest writes new blocks all over a large volume. They are refused, and its gateway restarts."""
    size = lambda index: f"capacity_bytes = {(96, 32)[index <= c.f] * MIB}\n"
    c.set_up(c.n, gateway_settings="wait_for_room_seconds = 1\n", store=size)
    c.create("written", fill=1)
    c.create("thin", size=1 << 40, fill=0)
    record.mark(c.history, "new-from", "thin", 0)
    written, thin = c.attached
    pieces = c.pieces([thin], WRITE, end=1 / 4096)
    next(first for first in range(0, len(pieces), 16) if c.hung(pieces[first : first + 16]))

    kinds = itertools.product(["were refused", "waited for room", "were unanswered"], [[], c.servers[:1], c.servers])
    for _, (fate, restarted) in zip(c.rounds(), itertools.cycle(kinds)):
        with c.dead("g0"):
            pass
        # The writes are to begin once the gateway has closed its log.
        c.hung([(thin, READ, 0, 1)])
        time.sleep(0.5)
        writes = [(thin, WRITE, random.randrange(1 << 20, 1 << 28), 1) for _ in range(200)]
        with c.paused(*c.servers[: c.f + 1] * (fate == "were unanswered")):
            c.hung(writes, patience=5 if fate == "were refused" else 0.1, width=200)
            c.crash("g0", *restarted)
            c.start("g0", *restarted)
        claim = f"new blocks {fate}, and the gateway and {len(restarted)} servers restarted"
        reads = [(thin, READ, *write[2:]) for write in writes]
        hung = c.must_end("P36", claim, reads + c.pieces([written]) + c.some_writes([written]))
        if hung or c.a_reader_must_read("P36 P42", claim, "thin", "g1", reads):
            c.must_end("P35", "those blocks are trimmed", [(thin, TRIM, *write[2:]) for write in writes])
            break
    return "P35"


def full_restart(c):
    """Forty guests overwrite full disks while 2f servers are down for a minute. Their gateway restarts as those return, so that
    all their volumes need room to settle their writes at once."""
    c.set_up(c.n, gateways=1, gateway_settings="wait_for_room_seconds = 1\n", store=lambda _: f"capacity_bytes = {256 * MIB}\n")
    for number in range(41):
        c.create(f"vm{number}", size=4 * MIB, fill=0.5)
    bystander, *guests = c.attached
    c.do("volume", "create", "hog", "--size", 2048 * MIB, "--code", c.code)
    hog = Attachment("hog", "g0", c.do("volume", "attach", "hog", "--node", "g0"), 4096, "exclusive")
    taken = next(mib for mib in range(2048) if not attempt(hog, WRITE, mib * MIB, MIB))
    time.sleep(4)
    taken = next(mib for mib in range(taken, 2048) if not attempt(hog, WRITE, mib * MIB, MIB))
    c.say(f"new blocks are refused after {taken} MiB")

    overwrites = [(each, WRITE, 0, 2 * MIB // 4096) for each in guests]
    with c.dead(*c.servers[: 2 * c.f]):
        c.hung(overwrites, patience=60, at_stall=lambda: c.crash("g0"))
        c.start("g0")
    began, claim = time.monotonic(), "on full disks, a gateway restarts with forty guests' overwrites unfinished"
    load = c.load(mix="overwrites", depth=1, pause=1, share=0.5, most=1)
    c.must_end("P35", f"{claim}; a bystander", c.pieces([bystander]) + c.some_writes([bystander], share=0.5))
    if not c.must_end("P36", f"{claim}; they read", c.pieces(guests)):
        c.must_end("P35", f"{claim}; they send them again", overwrites)
        c.must_end("P36", f"{claim}; they read those", c.pieces(guests))
    c.verdict("P35", c.unload(load), f"{claim}; the load's calls end")
    lost = {call.volume for call in judge.read(c.history)[0] if call.start > began and call.outcome == "lost"}
    c.verdict("P35", not lost, f"{claim}; the steward fences {c.depositions()} holders, and {len(lost)} guests lose a connection")
    return "P45"


# (h) 2f servers down


def two_f(c):
    c.set_up(c.n)
    usual_volumes(c)
    gone, plain = c.servers[1 : 1 + 2 * c.f], c.holder("plain")

    with c.dead(*gone):
        c.holders_must_read("P19", "2f servers of an idle cluster are down")
        unanswered = c.hung(writes := c.some_writes(c.attached, 2), patience=3)
        c.verdict("P6", len(unanswered) == len(set(writes)), "no write is acknowledged by m servers")
        with c.dead(c.servers[0]):
            # A read may be answered, and the judge sees whether rightly.
            c.hung(c.pieces(c.attached, end=0.125) + [(each, READ, *rest) for each, _, *rest in writes], patience=3, width=64)
    c.heal()

    # A guest always has some writes in flight. They cannot end now, and must not hold up its reads.
    load = c.load(mix="writes", depth=4, share=0.25, most=16)
    time.sleep(1)
    with c.dead(*gone):
        time.sleep(1)
        c.holders_must_read("P19", "2f servers die under load; blocks that the load leaves alone", begin=0.25)
        c.holders_must_read("P19", "2f servers die under load; blocks that it was writing", end=0.25)
    c.verdict("P22", c.unload(load), "the stalled writes end once the servers are back")
    c.heal()

    c.create("cache", size=64 * MIB, fill=1)
    cache = c.attached.pop()
    for mib in 1, 48:
        with c.dead(*gone):
            is_read = reads_behind_writes(c, cache, mib)
        c.verdict("P19", is_read, f"with 2f servers down, a guest sends {mib} MiB of writes, and then reads another block")
        c.heal()
        c.must_end("P22", "the servers are back", c.pieces([cache]))

    with c.dead(*gone):
        with c.dead("g0"):
            pass
        c.hung(c.pieces([plain]), patience=3)
    c.must_end("P22", "the gateway restarted while 2f servers were down, and they are back")
    c.heal()

    detached = [plain, *c.sharers()]
    for each in detached:
        c.detach(each)
    c.heal()
    with c.dead(*gone):
        for volume in "plain", "shared":
            c.a_reader_must_read("P19", f"{volume} was detached cleanly, and 2f servers are down", volume, "g1")
    for each in detached:
        c.give(each.volume, gateway_of(each), each.role)
    c.heal()

    # s0 returns without the newest writes, and reads cannot do without it.
    c.faulty.add("s0")
    for how in "old", "empty":
        c.copy_disks(["s0"])
        c.must_end("P7", "all is overwritten", c.pieces(c.attached[:-1], WRITE, end=0.75))
        c.heal()
        with c.dead(*gone[c.f :]):
            with c.paused(*gone[: c.f]):
                c.spoil_disks(["s0"], how)
                c.hung(c.pieces(c.attached, end=0.5), patience=3)
            claim = f"s0 is back with an {how} disk, and f others stay down"
            c.must_end("P11", f"{claim}; holders", c.pieces(c.sole_writers()) + c.some_writes(c.sole_writers()))
            # Sharers need a close, which has no quorum now.
            c.hung(shared := c.pieces(c.sharers()) + c.some_writes(c.sharers()), patience=3)
        c.must_end("P11", "those are back; sharers", shared)
        c.must_end("P11", "those are back too")
        c.heal()
        with c.dead(*gone):
            c.holders_must_read("P11 P28", "reads that need s0 end")
        c.heal()
        with held_alone(c, "shared") as holder, c.dead(*gone):
            c.must_end("P11 P28", "and so do those of the shared volume", c.pieces([holder]))
        c.heal()
    return "P6 P11"


@contextmanager
def held_alone(c, volume):
    """Gives a shared volume to one holder for a while, since only a holder is sure to read without 2f servers."""
    sharers = [each for each in c.sharers() if each.volume == volume]
    for each in sharers:
        c.detach(each)
    holder = c.give(volume, "g0", "exclusive")
    c.must_end("P42", f"{volume} gets a holder", [(holder, READ, 0, 1)])
    c.heal()
    yield holder
    c.detach(holder)
    for each in sharers:
        c.give(volume, gateway_of(each), "shared")


def reads_behind_writes(c, attachment, mib):
    async def calls(log):
        client = Guest(log, attachment)
        link, count = await client.connect(), MIB // attachment.unit
        writes = asyncio.create_task(client.calls(link, [(WRITE, index * count, count) for index in range(mib)]))
        await asyncio.sleep(1)
        read = asyncio.create_task(client.call(link, READ, 63 * count, 1))
        is_read = (await asyncio.wait([read], timeout=PATIENCE_SECONDS))[0]
        link.close()
        await asyncio.gather(writes, read)
        return is_read

    with record.open_log(c.history) as log:
        return asyncio.run(calls(log))


# Moves, beside a fault that stays


def moves(c):
    c.set_up(c.n + 2, store=lambda _: f"cache_bytes = {MIB}\n")
    usual_volumes(c)
    liars = c.servers[: c.f]
    c.faulty |= set(liars)
    for name in liars:
        faults.lie(c, name, "honest")
    shards = lambda name: sum(server["groups"] for server in c.ask("server", "list") if server["name"] == name)

    for _, mode in zip(c.rounds(), itertools.cycle(random.sample(LIES, len(LIES)))):
        drained = random.choice([name for name in c.servers[c.f :] if shards(name)])
        with c.lying(liars, mode):
            c.do("server", "drain", drained, "--no-wait")
            blows = [blow(c, [name for name in c.nodes() if name not in liars]) for _ in range(2)]
            hung = c.must_end("P9 P20", f"{drained} drains, and {liars} stay `{mode}` after {'; '.join(blows)}")
            began = time.monotonic()
            has_ended = c.soon(lambda: not shards(drained), REPAIR_SECONDS)
            why = "" if has_ended else f": {c.status()['reasons']}"
            c.verdict("P27", has_ended, f"the drain ends beside `{mode}` ({time.monotonic() - began:.0f} s){why}")
        c.do("server", "drain", drained, "--cancel")
        c.heal()
        if hung or not has_ended:
            break
    return "P45"


def give_up(c, lost, new):
    c.join("server", new)
    c.soon(lambda: any(server["name"] == new and server["up"] for server in c.ask("server", "list")))
    c.do("server", "remove", lost, "--force")


def must_get_in_sync(c, name):
    states = lambda: [(s["groups"], s["in_sync_groups"]) for s in c.ask("server", "list") if s["name"] == name]
    if not c.soon(lambda: all(0 < groups == in_sync for groups, in_sync in states()), REPAIR_SECONDS):
        c.verdict("P27", False, f"{name} does not get in sync: {c.status()['reasons']}")
        # One that has all its pieces, and lacks only a dead peer's word, is enough for the rest of the story.
        if not any(reason.startswith(f"{name} is waiting for all its peers") for reason in c.status()["reasons"]):
            raise Broken("a replacement does not end")


def two_sources(c):
    """One member is down for good. Two others are lost in turn, and each is replaced and rebuilt before the next."""
    c.set_up(c.n)
    c.create("plain")
    c.kill("s0")
    for lost, new in ("s1", "new1"), ("s2", "new2"):
        c.kill(lost)
        give_up(c, lost, new)
        must_get_in_sync(c, new)
        c.must_end("P7", f"s0 is down, and {new} has replaced {lost}")
    with c.dead("g0"):
        pass
    if c.must_end("P9", "n-1 members are up and in sync, two former ones are dead, and the gateway restarts"):
        c.start("s0")
        c.must_end("P22", "s0 is back")


def two_sources_rebuilding(c):
    """Two members are down, and are given up in turn. The throttle makes the second rebuild as long as a real disk's."""
    c.set_up(c.n)
    c.create("plain", size=64 * MIB)
    c.kill("s1", "s2")
    give_up(c, "s1", "new1")
    must_get_in_sync(c, "new1")
    c.do("throttle", "64K")
    time.sleep(2)
    give_up(c, "s2", "new2")
    time.sleep(5)
    reads = c.pieces(c.attached, end=0.125)
    c.must_end("P7", "all n members are up, and one is rebuilding", reads + c.some_writes(c.attached))
    with c.dead("g0"):
        pass
    if c.must_end("P9", "all n members are up, one is rebuilding, two former ones are dead, and the gateway restarts", reads):
        c.do("throttle", "off")
        c.must_end("P22", "the rebuild is let go", reads)


# A key that is revoked after a restore of the manager


def revoked_after_restore(c):
    c.is_relayed = True
    c.set_up(c.n)
    c.create("plain")
    c.do("manager", "backup", "backup", "--config", c.config("manager"))
    c.hand_over("plain")
    stolen = c.holder("plain")
    c.must_end("P7", "g1 holds the volume")

    # The thief keeps the host away from the manager, so only the servers can stop it.
    with c.cut(["g1"], ["manager"]):
        c.kill("manager")
        shutil.rmtree(c.disk("manager"))
        c.do("manager", "restore", "backup", "--config", c.config("manager"))
        c.start("manager")
        c.do("manager", "resume", "--wait", PATIENCE_SECONDS)
        c.retire(stolen)
        c.do("revoke", "g1")
        c.heal()
        time.sleep(10)
        calls = c.pieces([stolen], end=0.125) + c.some_writes([stolen], 4)
        answered = len(set(calls)) - len(c.hung(calls, patience=10))
        c.verdict("P58", not answered, f"10 s after `revoke`, {answered} of the host's {len(set(calls))} reads and writes succeed")


# The controls, which must find promises broken


def control(c):
    planted_records(c)
    c.set_up(c.n)
    c.create("plain")
    with c.dead(*c.servers[c.m - 1 :]):
        c.must_end("P7", "CONTROL: only m-1 servers are left", patience=5)
    c.heal()
    c.copy_disks([*c.servers, "manager"])
    c.hung(c.pieces(c.attached, WRITE))
    c.roll_back_everything()
    c.hung(c.pieces(c.attached))


def planted_records(c):
    call = lambda who, opened, kind, count, start, outcome, value, took=1: judge.Call(
        "v", who, opened, kind, 0, count, start, start + took, outcome, value
    )
    a, b = call("a", 0, "write", 2, 1, "ok", 1), call("a", 0, "write", 2, 1, "ok", 2)
    dead, takeover = a._replace(outcome="lost"), [[3, "ending", "a"], [4, "heir", "v", "b"]]
    for promise, calls, marks in [
        ("P3", [a, b, call("a", 0, "read", 2, 5, "ok", [1, 2])], []),
        *((promise, [call("a", 0, "read", 1, 5, "ok", [record.JUNK])], []) for promise in ("P1", "P2", "P4")),
        ("P22", [call("a", 0, "read", 1, 5, "error 5", [])], []),
        ("P39", [call("a", 0, "write", 1, 5, "ok", 1)], takeover),
        ("P40", [dead, call("b", 4, "read", 1, 5, "ok", [0]), call("b", 4, "write", 1, 7, "ok", 2), call("b", 4, "read", 1, 9, "ok", [1])], takeover),
        ("P45", [dead, call("a", 4, "read", 1, 5, "ok", [0]), call("a", 4, "write", 1, 7, "ok", 2), call("a", 4, "read", 1, 9, "ok", [1])], []),
        ("P40", [dead, call("b", 4, "write", 1, 7, "ok", 2), call("b", 4, "read", 1, 9, "ok", [1])], takeover),
        ("P45", [dead, call("a", 4, "write", 1, 7, "ok", 2), call("a", 4, "read", 1, 9, "ok", [1])], []),
        ("P45", [dead, call("a", 0, "write", 1, 7, "ok", 2), call("a", 0, "read", 1, 9, "ok", [1])], []),
        ("P40", [dead, call("b", 0, "read", 1, 4.1, "ok", [0], 0.1), call("b", 0, "read", 1, 5, "ok", [1])], takeover),
        ("P47", [a, call("a", 0, "write", 1, 3, "ok", 0), call("a", 0, "read", 1, 5, "ok", [1])], []),
        ("P48", [a, call("a", 0, "status", 1, 5, "ok", [0])], []),
    ]:
        found = {found for found, _ in judge.violations(calls, [[0, "volume", "v", 2048, 4096, "exclusive"], *marks])}
        c.verdict(promise, promise not in found, "CONTROL: a planted record")

    refused = call("a", 4, "write", 2, 5, judge.EIO, 2)
    found = {found for found, _ in judge.violations([a, refused], [[0, "volume", "v", 4096, 4096, "shared"]])}
    c.verdict("P22", "P22" not in found, "CONTROL: a planted record of a sharer's EIO")
