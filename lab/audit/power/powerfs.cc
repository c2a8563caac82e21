// A file system in memory whose power can be cut. README.md says how to use it.
//
// Each directory at the top is one *machine*. What is written there is visible at once, but is durable only
// as POSIX promises:
//
// - a write, a punched hole or a new length: after fsync of that file. O_DSYNC covers its own write alone;
// - a new, removed or renamed name: after fsync of that directory.
//
// When the power returns, each 512-byte sector has any one of the contents that it has had since it was last
// durable, each file has any one of its lengths, and any subset of the changes of names has happened.
// It sits below the system calls, so io_uring and raw calls cannot get past it.
//
// A command is given by setting the attribute `user.power` of the mount point; see `command`.
//
//     c++ -O2 -std=c++17 powerfs.cc -o powerfs $(pkg-config --cflags --libs fuse3)
#define FUSE_USE_VERSION 35
#include <fuse_lowlevel.h>
#include <poll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <cstring>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <sstream>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

using std::string;
using u64 = uint64_t;
constexpr u64 PAGE = 4096, SECTOR = 512;
// A page is never changed, only replaced. Null is a hole.
using Page = std::shared_ptr<const std::array<char, PAGE>>;

struct Node;
using NodePtr = std::shared_ptr<Node>;

struct Machine {
    enum { ON, OFF, DRAINING } power = ON;
    NodePtr top;
    u64 capacity = 64ull << 30, pages = 0, changes = 0;
    // The requests that came while the power was off. They are never answered with success.
    std::vector<fuse_req_t> held;
    // The next change that matches `trap` fails with `trap_errno`, or else is delayed by `trap_ms`.
    string trap;
    int trap_errno = 0, trap_ms = 0;
    u64 seek = 0, lag = 0, rate = 0, busy = 0, life = 0;
};

// The values that something has had since it was durable, each with the number of its change.
template <class T> struct History {
    T durable{};
    std::vector<std::pair<u64, T>> later;
    void settle(u64 through) {
        auto end = std::find_if(later.begin(), later.end(), [&](auto &one) { return one.first > through; });
        if (end != later.begin()) durable = (end - 1)->second;
        later.erase(later.begin(), end);
    }
};

// One atomic change of a directory. A rename has both parts.
struct NameChange {
    u64 number;
    string removed, added;
    NodePtr node;
};

struct Node {
    u64 ino, lookups = 0;
    mode_t mode;
    uid_t uid = 0;
    gid_t gid = 0;
    Machine *machine = nullptr;
    string name;

    u64 size = 0;
    History<u64> sizes;
    std::map<u64, Page> pages;
    std::map<u64, History<Page>> unsynced;

    std::map<string, NodePtr> names, durable_names;
    std::vector<NameChange> name_changes;

    ~Node() {
        if (machine) machine->pages -= pages.size();
    }
    Page page(u64 index) const {
        auto found = pages.find(index);
        return found == pages.end() ? nullptr : found->second;
    }
    void put(u64 index, Page page) {
        machine->pages -= pages.erase(index);
        if (page) pages[index] = page, machine->pages++;
    }
};

static std::map<string, Machine> &machines = *new std::map<string, Machine>;
static std::unordered_map<u64, NodePtr> known;
static std::multimap<u64, std::function<void()>> timers;
static std::mt19937_64 random_bits;
static u64 last_ino = 1, last_change = 0, undone_sectors = 0, undone_names = 0, undone_lengths = 0, garbled_sectors = 0;
// Syncs that match this do nothing. It is for controls.
static string ignored_syncs = "nothing";
// Whether a sync of a file also makes all names of its machine durable, as it usually does on ext4.
static bool is_lenient = false;
// Whether a sector whose change a cut interrupts may be left with noise.
static bool garbles = false;
static u64 sync_microseconds = 1500;
// The power of `machines` fails during the `left`-th of their changes that matches `pattern`.
static struct {
    u64 left = 0;
    string pattern, fired;
    std::vector<Machine *> machines;
} fuse_wire;

static u64 below(u64 limit) { return limit ? random_bits() % limit : 0; }
static bool chance(double share) { return below(1000) < share * 1000; }

static u64 now() {
    using namespace std::chrono;
    return duration_cast<microseconds>(steady_clock::now().time_since_epoch()).count();
}

// A change is called KIND:FILE, such as `dsync:journal`. A pattern is a part of that, or `*`.
// A `dsync` is a `write` too.
static bool matches(const string &pattern, const string &change) {
    if (change.rfind("dsync:", 0) == 0 && matches(pattern, "write:" + change.substr(6))) return true;
    return pattern == "*" || change.find(pattern) != string::npos;
}

// Keeps the request unanswered if its machine has no power.
static bool stale = false;
static bool is_held(fuse_req_t request, Machine *machine) {
    if (stale) return fuse_reply_err(request, EIO), true;
    if (!machine || machine->power == Machine::ON) return false;
    if (machine->power == Machine::OFF) machine->held.push_back(request);
    else fuse_reply_err(request, EIO);
    return true;
}

static void count_change(Machine *machine, const string &change) {
    if (!machine) return;
    machine->changes++;
    auto &wired = fuse_wire.machines;
    if (fuse_wire.left && std::count(wired.begin(), wired.end(), machine) && matches(fuse_wire.pattern, change) &&
        --fuse_wire.left == 0) {
        for (auto other : wired) other->power = Machine::OFF;
        fuse_wire.fired = change;
    }
}

static bool is_trapped(fuse_req_t request, Machine *machine, const string &change) {
    if (!machine || !machine->trap_errno || !matches(machine->trap, change)) return false;
    fuse_reply_err(request, std::exchange(machine->trap_errno, 0));
    return true;
}

// Runs `work` after a random time around `microseconds`, and now and then much later.
static void later(u64 microseconds, std::function<void()> work) {
    timers.emplace(now() + below(2 * microseconds) * (below(100) ? 1 : 20), std::move(work));
}

// Operations take turns for `seek` microseconds and their bytes at `rate`, and then wait for `lag` side by side.
static void on_disk(Machine *machine, u64 bytes, u64 microseconds, std::function<void()> work) {
    if (!machine || !(machine->seek || machine->lag || machine->rate)) return later(microseconds, work);
    machine->busy = std::max(machine->busy, now()) + machine->seek + (machine->rate ? bytes * 1000000 / machine->rate : 0);
    timers.emplace(machine->busy + machine->lag, [=, life = machine->life] { stale = life != machine->life, work(), stale = false; });
}

// Files.

static void change_page(Node &node, u64 index, Page page) {
    auto [entry, is_new] = node.unsynced.try_emplace(index);
    if (is_new) entry->second.durable = node.page(index);
    entry->second.later.emplace_back(last_change, page);
    node.put(index, page);
}

static void change_size(Node &node, u64 size) {
    node.size = size;
    node.sizes.later.emplace_back(last_change, size);
}

// Writes `bytes`, or zeros if that is null.
static void change_bytes(Node &node, u64 offset, const char *bytes, u64 length) {
    for (u64 done = 0, part; done < length; done += part) {
        u64 index = (offset + done) / PAGE, start = (offset + done) % PAGE;
        part = std::min(PAGE - start, length - done);
        Page old = node.page(index);
        if (!bytes && (!old || part == PAGE)) {
            if (old) change_page(node, index, nullptr);
            continue;
        }
        auto page = std::make_shared<std::array<char, PAGE>>();
        if (old) *page = *old;
        if (bytes) memcpy(page->data() + start, bytes + done, part);
        else memset(page->data() + start, 0, part);
        change_page(node, index, page);
    }
}

// How much of a range the machine has room for.
static u64 fitting(Node &node, u64 offset, u64 length) {
    u64 pages = node.machine->pages;
    for (u64 index = offset / PAGE; index * PAGE < offset + length; index++)
        if (!node.pages.count(index) && ++pages * PAGE > node.machine->capacity)
            return std::max(index * PAGE, offset) - offset;
    return length;
}

static void settle_pages(Node &node, u64 first, u64 end, u64 through) {
    for (auto entry = node.unsynced.lower_bound(first); entry != node.unsynced.end() && entry->first < end;) {
        entry->second.settle(through);
        entry = entry->second.later.empty() ? node.unsynced.erase(entry) : std::next(entry);
    }
}

// Directories.

static void carry_out(std::map<string, NodePtr> &names, const NameChange &change) {
    names.erase(change.removed);
    if (change.node) names[change.added] = change.node;
}

static void settle_names(Node &directory, u64 through, bool is_deep) {
    auto &changes = directory.name_changes;
    auto end = changes.begin();
    for (; end != changes.end() && end->number <= through; end++) carry_out(directory.durable_names, *end);
    changes.erase(changes.begin(), end);
    if (is_deep)
        for (auto &[_, node] : directory.names) settle_names(*node, through, true);
}

static void change_name(Node &directory, const string &kind, const string &removed, const string &added, NodePtr node) {
    directory.name_changes.push_back({++last_change, removed, added, node});
    carry_out(directory.names, directory.name_changes.back());
    if (node) node->name = added;
    count_change(directory.machine, kind + ":" + (node ? added : removed));
}

// The return of the power.

static void roll_back(Node &node) {
    static const double SHARES[] = {0, 0, 0.5, 0.9, 1};
    double kept = SHARES[below(5)];
    bool tears_pages = chance(0.5);

    for (auto &[index, history] : node.unsynced) {
        auto choose = [&, &history = history] {
            auto &versions = history.later;
            if (!chance(kept)) return history.durable;
            return (kept == 1 ? versions.back() : versions[below(versions.size())]).second;
        };
        Page chosen = choose();
        auto page = std::make_shared<std::array<char, PAGE>>();
        bool is_hole = true;
        for (u64 start = 0; start < PAGE; start += SECTOR) {
            if (tears_pages) chosen = choose();
            if (chosen) memcpy(page->data() + start, chosen->data() + start, SECTOR), is_hole = false;
            undone_sectors += chosen != history.later.back().second;
            // Only what is written can be garbled, and not a hole.
            if (garbles && history.later.back().second && chance(0.125)) {
                std::generate_n(page->data() + start, SECTOR, [] { return char(random_bits()); });
                is_hole = false, garbled_sectors++;
            }
        }
        node.put(index, is_hole ? nullptr : page);
    }

    auto &sizes = node.sizes.later;
    u64 size = sizes.empty() || chance(0.4) ? node.sizes.durable : sizes[below(sizes.size())].second;
    undone_lengths += size != node.size;
    if (size < node.size) change_bytes(node, size, nullptr, node.size - size);
    while (!node.pages.empty() && node.pages.rbegin()->first * PAGE >= size) node.put(node.pages.rbegin()->first, nullptr);
    node.size = node.sizes.durable = size;
    sizes.clear();
    node.unsynced.clear();

    bool is_lost = false;
    for (auto &change : node.name_changes) {
        // A lenient file system keeps the changes of a directory in order.
        is_lost = (is_lenient && is_lost) || !chance(kept);
        if (is_lost) undone_names++;
        else carry_out(node.durable_names, change);
    }
    node.name_changes.clear();
    node.names = node.durable_names;
    for (auto &[name, child] : node.names) child->name = name, roll_back(*child);
}

//     off M...                  the power of these machines fails now
//     fuse N PATTERN M...       it fails during the Nth of their changes that matches (0: never)
//     drain M...                fail their held requests, so that killed processes can end
//     on M...                   lose some of what was not durable, and serve again
//     capacity BYTES M...       the size of their disks
//     fail ERRNO PATTERN M...   the next write or sync that matches fails
//     stall MS PATTERN M...     the next write that matches reaches the disk so much later
//     ignore PATTERN            syncs that match do nothing
//     lenient 0|1               see `is_lenient`
//     garble 0|1                see `garbles`
//     latency MICROSECONDS      the usual time of a sync
static int command(const string &line) {
    std::istringstream words(line);
    string verb, pattern, name;
    u64 number = 0;
    words >> verb;
    if (verb == "ignore") return words >> ignored_syncs, 0;
    if (verb == "lenient") return words >> is_lenient, 0;
    if (verb == "garble") return words >> garbles, 0;
    if (verb == "latency") return words >> sync_microseconds, 0;
    if (verb == "fuse" || verb == "fail" || verb == "stall") words >> number >> pattern;
    if (verb == "capacity" || verb == "seek" || verb == "lag" || verb == "rate") words >> number;
    if (verb == "fuse") fuse_wire = {number, pattern, "", {}};

    while (words >> name) {
        if (!machines.count(name)) return ENOENT;
        Machine &machine = machines[name];
        if (verb == "fuse") fuse_wire.machines.push_back(&machine);
        else if (verb == "seek") machine.seek = number;
        else if (verb == "lag") machine.lag = number;
        else if (verb == "rate") machine.rate = number;
        else if (verb == "off") machine.power = Machine::OFF;
        else if (verb == "capacity") machine.capacity = number;
        else if (verb == "fail") machine.trap = pattern, machine.trap_errno = number;
        else if (verb == "stall") machine.trap = pattern, machine.trap_ms = number;
        else if (verb == "drain" || verb == "on") {
            machine.power = Machine::DRAINING;
            for (auto request : std::exchange(machine.held, {})) fuse_reply_err(request, EIO);
            if (verb == "drain") continue;
            // Whatever is still on its way belongs to the time before the cut.
            while (!timers.empty() && timers.begin()->first < now() + 200'000) timers.extract(timers.begin()).mapped()();
            roll_back(*machine.top), machine.life++;
            machine.power = Machine::ON;
        } else return EINVAL;
    }
    return 0;
}

static string report() {
    std::ostringstream out;
    out << "{\"fired\":\"" << fuse_wire.fired << "\",\"undone_sectors\":" << undone_sectors << ",\"undone_lengths\":"
        << undone_lengths << ",\"undone_names\":" << undone_names << ",\"garbled_sectors\":" << garbled_sectors
        << ",\"changes\":{";
    for (auto &[name, machine] : machines) out << (name == machines.begin()->first ? "\"" : ",\"") << name << "\":" << machine.changes;
    return out.str() + "}}";
}

// FUSE. The kernel caches nothing: no names, no attributes and no pages.

static struct stat status_of(const Node &node) {
    struct stat status = {};
    status.st_ino = node.ino, status.st_mode = node.mode, status.st_nlink = 1;
    status.st_uid = node.uid, status.st_gid = node.gid;
    status.st_size = node.size, status.st_blksize = PAGE, status.st_blocks = node.pages.size() * (PAGE / 512);
    return status;
}

static fuse_entry_param entry_of(const NodePtr &node) {
    fuse_entry_param entry = {};
    entry.ino = node->ino, entry.attr = status_of(*node);
    known[node->ino] = node, node->lookups++;
    return entry;
}

#define NODE(node, ino)           \
    NodePtr node = known.at(ino); \
    if (is_held(request, node->machine)) return

static void make(fuse_req_t request, fuse_ino_t parent, const char *name, mode_t mode, fuse_file_info *file) {
    NODE(directory, parent);
    if (directory->names.count(name)) return (void)fuse_reply_err(request, EEXIST);
    if (!directory->machine && !S_ISDIR(mode)) return (void)fuse_reply_err(request, EPERM);
    auto node = std::make_shared<Node>();
    node->ino = ++last_ino, node->mode = mode, node->machine = directory->machine;
    node->uid = fuse_req_ctx(request)->uid, node->gid = fuse_req_ctx(request)->gid;
    if (!node->machine) node->machine = &machines[name], node->machine->top = node;
    change_name(*directory, "create", "", name, node);
    if (is_held(request, node->machine)) return;

    auto entry = entry_of(node);
    if (file) file->direct_io = 1, file->fh = file->flags;
    file ? fuse_reply_create(request, &entry, file) : fuse_reply_entry(request, &entry);
}

static void remove_name(fuse_req_t request, fuse_ino_t parent, const char *name) {
    NODE(directory, parent);
    auto found = directory->names.find(name);
    if (found == directory->names.end()) return (void)fuse_reply_err(request, ENOENT);
    if (!found->second->names.empty()) return (void)fuse_reply_err(request, ENOTEMPTY);
    change_name(*directory, "remove", name, "", nullptr);
    if (!is_held(request, directory->machine)) fuse_reply_err(request, 0);
}

static void sync_node(fuse_req_t request, fuse_ino_t ino, int, fuse_file_info *) {
    NODE(node, ino);
    string change = (S_ISDIR(node->mode) ? "syncdir:" : "sync:") + node->name;
    if (is_trapped(request, node->machine, change)) return;
    count_change(node->machine, change);
    on_disk(node->machine, 0, sync_microseconds, [=, through = last_change] {
        if (is_held(request, node->machine)) return;
        if (!matches(ignored_syncs, change)) {
            settle_pages(*node, 0, UINT64_MAX, through);
            node->sizes.settle(through);
            settle_names(*node, through, false);
            if (is_lenient && node->machine) settle_names(*node->machine->top, through, true);
        }
        fuse_reply_err(request, 0);
    });
}

static void write_file(fuse_req_t request, fuse_ino_t ino, const char *data, size_t asked, off_t offset, fuse_file_info *file) {
    NODE(node, ino);
    Machine *machine = node->machine;
    bool is_dsync = file->fh & O_DSYNC;
    string change = (is_dsync ? "dsync:" : "write:") + node->name;
    if (is_trapped(request, machine, change)) return;
    u64 stall = matches(machine->trap, change) ? std::exchange(machine->trap_ms, 0) * 1000ull : 0;

    auto land = [=, bytes = string(data, asked)] {
        if (is_held(request, machine)) return;
        u64 length = fitting(*node, offset, asked), end = offset + length, number = ++last_change;
        if (length == 0) return (void)fuse_reply_err(request, ENOSPC);
        change_bytes(*node, offset, bytes.data(), length);
        if (end > node->size) change_size(*node, end);
        count_change(machine, change);

        later(is_dsync ? sync_microseconds : 50, [=] {
            if (is_held(request, machine)) return;
            if (is_dsync && !matches(ignored_syncs, change)) {
                settle_pages(*node, offset / PAGE, (end + PAGE - 1) / PAGE, number);
                node->sizes.durable = std::max(node->sizes.durable, end);
                for (auto &[when, size] : node->sizes.later) size = when <= number ? std::max(size, end) : size;
            }
            fuse_reply_write(request, length);
        });
    };
    if (stall) timers.emplace(now() + stall, land);
    else on_disk(machine, asked, 50, land);
}

static void read_file(fuse_req_t request, fuse_ino_t ino, size_t asked, off_t offset, fuse_file_info *) {
    NODE(node, ino);
    if (is_trapped(request, node->machine, "read:" + node->name)) return;
    on_disk(node->machine, asked, 50, [=] {
        if (is_held(request, node->machine)) return;
        string bytes(std::min<u64>(asked, node->size - std::min<u64>(offset, node->size)), 0);
        for (u64 done = 0, part; done < bytes.size(); done += part) {
            u64 start = (offset + done) % PAGE;
            part = std::min(PAGE - start, bytes.size() - done);
            if (Page page = node->page((offset + done) / PAGE)) memcpy(&bytes[done], page->data() + start, part);
        }
        fuse_reply_buf(request, bytes.data(), bytes.size());
    });
}

static void allocate(fuse_req_t request, fuse_ino_t ino, int mode, off_t offset, off_t length, fuse_file_info *) {
    NODE(node, ino);
    ++last_change;
    bool punches = mode & FALLOC_FL_PUNCH_HOLE;
    if (punches) change_bytes(*node, offset, nullptr, length);
    else if (mode) return (void)fuse_reply_err(request, EOPNOTSUPP);
    else if (fitting(*node, offset, length) < u64(length)) return (void)fuse_reply_err(request, ENOSPC);
    else {
        static const Page zeros = std::make_shared<std::array<char, PAGE>>();
        for (u64 index = offset / PAGE; index * PAGE < u64(offset + length); index++)
            if (!node->page(index)) change_page(*node, index, zeros);
        if (u64(offset + length) > node->size) change_size(*node, offset + length);
    }
    count_change(node->machine, (punches ? "punch:" : "allocate:") + node->name);
    if (!is_held(request, node->machine)) fuse_reply_err(request, 0);
}

static void set_status(fuse_req_t request, fuse_ino_t ino, struct stat *wanted, int fields, fuse_file_info *) {
    NODE(node, ino);
    if (fields & FUSE_SET_ATTR_MODE) node->mode = (node->mode & S_IFMT) | (wanted->st_mode & 07777);
    if (fields & FUSE_SET_ATTR_UID) node->uid = wanted->st_uid;
    if (fields & FUSE_SET_ATTR_GID) node->gid = wanted->st_gid;
    if (u64 size = wanted->st_size; fields & FUSE_SET_ATTR_SIZE) {
        ++last_change;
        if (size < node->size) change_bytes(*node, size, nullptr, (node->size + PAGE - 1) / PAGE * PAGE - size);
        change_size(*node, size);
        count_change(node->machine, "truncate:" + node->name);
        if (is_held(request, node->machine)) return;
    }
    auto status = status_of(*node);
    fuse_reply_attr(request, &status, 0);
}

static fuse_lowlevel_ops operations() {
    fuse_lowlevel_ops ops = {};
    ops.init = [](void *, fuse_conn_info *connection) {
        connection->want &= ~FUSE_CAP_ATOMIC_O_TRUNC;
        connection->max_background = connection->congestion_threshold = 4096;
    };
    ops.lookup = [](fuse_req_t request, fuse_ino_t parent, const char *name) {
        NODE(directory, parent);
        auto found = directory->names.find(name);
        if (found == directory->names.end()) return (void)fuse_reply_err(request, ENOENT);
        auto entry = entry_of(found->second);
        fuse_reply_entry(request, &entry);
    };
    ops.forget = [](fuse_req_t request, fuse_ino_t ino, uint64_t count) {
        if (ino != FUSE_ROOT_ID && (known.at(ino)->lookups -= count) == 0) known.erase(ino);
        fuse_reply_none(request);
    };
    ops.getattr = [](fuse_req_t request, fuse_ino_t ino, fuse_file_info *) {
        auto status = status_of(*known.at(ino));
        fuse_reply_attr(request, &status, 0);
    };
    ops.setattr = set_status;
    ops.mknod = [](fuse_req_t request, fuse_ino_t parent, const char *name, mode_t mode, dev_t) {
        make(request, parent, name, mode, nullptr);
    };
    ops.mkdir = [](fuse_req_t request, fuse_ino_t parent, const char *name, mode_t mode) {
        make(request, parent, name, mode | S_IFDIR, nullptr);
    };
    ops.create = make;
    ops.unlink = ops.rmdir = remove_name;
    ops.rename = [](fuse_req_t request, fuse_ino_t parent, const char *from, fuse_ino_t other, const char *to, unsigned flags) {
        NODE(directory, parent);
        if (other != parent) return (void)fuse_reply_err(request, EXDEV);
        if (!directory->names.count(from)) return (void)fuse_reply_err(request, ENOENT);
        if (flags && directory->names.count(to)) return (void)fuse_reply_err(request, EEXIST);
        change_name(*directory, "rename", from, to, directory->names[from]);
        if (!is_held(request, directory->machine)) fuse_reply_err(request, 0);
    };
    ops.open = [](fuse_req_t request, fuse_ino_t ino, fuse_file_info *file) {
        NODE(node, ino);
        file->direct_io = 1, file->fh = file->flags;
        fuse_reply_open(request, file);
    };
    ops.read = read_file;
    ops.write = write_file;
    ops.fsync = ops.fsyncdir = sync_node;
    ops.fallocate = allocate;
    // The offset of an entry is its inode's number, which no removal of another entry changes.
    ops.readdir = [](fuse_req_t request, fuse_ino_t ino, size_t room, off_t after, fuse_file_info *) {
        NODE(directory, ino);
        std::multimap<u64, string> order;
        for (auto &[name, node] : directory->names) order.emplace(node->ino, name);
        string out(room, 0);
        size_t used = 0;
        for (auto entry = order.upper_bound(after); entry != order.end(); entry++) {
            auto status = status_of(*directory->names[entry->second]);
            size_t length = fuse_add_direntry(request, &out[used], room - used, entry->second.c_str(), &status, entry->first);
            if (length > room - used) break;
            used += length;
        }
        fuse_reply_buf(request, out.data(), used);
    };
    ops.statfs = [](fuse_req_t request, fuse_ino_t ino) {
        struct statvfs status = {};
        status.f_bsize = status.f_frsize = PAGE, status.f_namemax = 255;
        if (Machine *machine = known.at(ino)->machine) {
            status.f_blocks = machine->capacity / PAGE;
            status.f_bfree = status.f_bavail = status.f_blocks - std::min(status.f_blocks, machine->pages);
        }
        fuse_reply_statfs(request, &status);
    };
    ops.setxattr = [](fuse_req_t request, fuse_ino_t ino, const char *, const char *value, size_t length, int) {
        fuse_reply_err(request, ino == FUSE_ROOT_ID ? command(string(value, length)) : ENOTSUP);
    };
    ops.getxattr = [](fuse_req_t request, fuse_ino_t ino, const char *name, size_t room) {
        if (ino != FUSE_ROOT_ID || strcmp(name, "user.power")) return (void)fuse_reply_err(request, ENODATA);
        string text = report();
        if (room == 0) fuse_reply_xattr(request, text.size());
        else if (room < text.size()) fuse_reply_err(request, ERANGE);
        else fuse_reply_buf(request, text.data(), text.size());
    };
    return ops;
}

int main(int count, char **words) {
    if (count != 3) return fprintf(stderr, "usage: powerfs MOUNT_POINT SEED\n"), 2;
    prctl(PR_SET_PDEATHSIG, SIGTERM);
    random_bits.seed(strtoull(words[2], nullptr, 10));
    auto root = known[FUSE_ROOT_ID] = std::make_shared<Node>();
    root->ino = FUSE_ROOT_ID, root->mode = S_IFDIR | 0755;

    fuse_args none = FUSE_ARGS_INIT(1, words);
    auto ops = operations();
    fuse_session *session = fuse_session_new(&none, &ops, sizeof ops, nullptr);
    if (!session || fuse_set_signal_handlers(session)) return 1;
    if (fuse_session_mount(session, words[1])) return 77;  // CANNOT_RUN in rig.py

    fuse_buf buffer = {};
    pollfd device = {fuse_session_fd(session), POLLIN, 0};
    fcntl(device.fd, F_SETFL, O_NONBLOCK);
    while (!fuse_session_exited(session)) {
        while (!timers.empty() && timers.begin()->first <= now()) timers.extract(timers.begin()).mapped()();
        u64 moment = now(), due = timers.empty() ? moment + 100'000 : std::clamp(timers.begin()->first, moment, moment + 100'000);
        timespec pause = {0, long(due - moment) * 1000};
        if (ppoll(&device, 1, &pause, nullptr) <= 0) continue;
        int received = fuse_session_receive_buf(session, &buffer);
        if (received > 0) fuse_session_process_buf(session, &buffer);
        else if (received != -EINTR && received != -EAGAIN) break;
    }
    fuse_session_unmount(session);
    _exit(0);
}
