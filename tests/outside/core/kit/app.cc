// Takes the place of tests/promises/app.cc, with the same options and log, and more kinds of request: aborts, closes
// behind a backlog, answers inside the commit that consumes their cause, plain sends beside commits, associations that
// are left unconsumed for a while, keys that all workers write, sends to ended associations, and a clean exit at
// SIGTERM. It receives only when the descriptor is readable.
#include <hitless/hitless.h>
#include <poll.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "more.h"

namespace {
struct Stamp {
  uint64_t tenure, commit, count;
};
struct Held {
  Record r;
  uint64_t sequence;
};
struct Link {
  uint32_t conn = 0;
  uint64_t close_at = 0, hold_until = 0, seen = 0, count = 0;
  bool up = false, ended = false, closing = false;
  std::deque<Held> held;
  Stamp stamp{};
};
struct Key {
  uint64_t kind, number;
};  // 1 a tenure's last commit, 2 a route, 3 shared, 4 an association's count
struct Wanted {
  uint64_t association;
  uint32_t conn;
  uint64_t due;
  size_t size;
};
struct Open {
  uint64_t ticket, id;
  bool plain;
};

Log* out;
Control* control;
hitless_client* client;
bool commits, worker, relays, paced, mixed, owner, dirty, spool_open, spool_ended, has_last_copies;
volatile sig_atomic_t stopping;
uint8_t spool_flags;
uint64_t batch_at;  // when the call began that returned the events in hand
uint64_t tenure, commit, due, next_id, generation, last_ticket, workers, seat;
std::map<uint64_t, Link> links;
std::map<uint64_t, uint32_t> routes, spooled;
std::map<uint64_t, uint64_t> progress, full_since;
std::vector<std::pair<uint64_t, uint32_t>> own, all;
bool stale_lists;
std::deque<Open> open_requests, open_orders;  // An order is a Connect, a close or an abort; its id is the conn.
std::deque<Wanted> wanted;

void Complain(Wrong what, uint64_t association, uint64_t detail = 0) {
  const auto l = links.find(association);
  out->Add(
      {.id = detail, .aux = what, .conn = l == links.end() ? 0 : l->second.conn, .type = kWrong, .name = association});
}
void Count(Tally what) { out->Add({.aux = what, .type = kTally}); }
uint32_t ConnOf(const hitless_association& a) {
  const std::string first(a.peer_addresses, strcspn(a.peer_addresses, " "));
  if (first.empty()) return 0;
  return atoi(&first[first.rfind('.') + 1]) << 16 | (a.peer_port == kSctpPort ? a.local_port : a.peer_port);
}
bool Churns(uint32_t conn) { return (conn & 0xffff) >= kChurnPorts; }
uint64_t NameOf(const hitless_name& n) {
  return uint64_t(TagOfLineage(n.lineage)) << 48 | uint64_t(Hash(&n, sizeof n, 1) & 0xffff) << 32 |
         Hash(&n, sizeof n, 2);
}
Record Described(const hitless_event& e, uint32_t conn) {
  const hitless_message& m = e.message;
  Record r = Describe(e.type == HITLESS_MESSAGE ? kReceive : kSendFailed, conn,
                      m.stream | (m.unordered ? kUnordered : 0), m.payload_protocol, m.payload, m.size);
  r.flags = e.flags, r.name = e.type == HITLESS_MESSAGE ? NameOf(e.name) : e.send_name;
  return r;
}
Stamp Witness(const void* data, size_t size) {
  Stamp s{};
  if (size == sizeof s) memcpy(&s, data, size), out->Add({.id = s.tenure, .aux = s.commit, .type = kInherited});
  return s;
}
void Opened(Link& l) {
  l.up = stale_lists = true;
  if (Churns(l.conn) && (l.conn % 2 || l.conn % 8 == 2)) l.close_at = Now() + DrawGap(1.5);
}

void ReadTable(hitless_entries entries, bool live, bool witness, std::map<uint64_t, Stamp>* counts = nullptr) {
  for (hitless_entry e{}; hitless_take_entry(&entries, &e);) {
    Key k{};
    Stamp v{};
    memcpy(&k, e.key, std::min(e.key_size, sizeof k));
    if (e.value) memcpy(&v, e.value, std::min(e.value_size, sizeof v));
    if (k.kind == 1 && witness) Witness(&v, sizeof v);
    if (!live) continue;
    if (k.kind == 1) out->Add({.id = v.tenure, .aux = v.commit, .type = kSeen});
    if (k.kind == 2) e.value ? void(routes[k.number] = v.count) : void(routes.erase(k.number)), stale_lists = true;
    if (k.kind == 3) out->Add({.id = v.tenure, .aux = v.commit, .stream = uint16_t(k.number), .type = kShared});
    if (k.kind == 4 && counts) (*counts)[e.association] = v;
  }
}

void Consume(uint64_t id, Link& l, Record r, uint64_t sequence) {
  if (paced && sequence) progress[id] = sequence;
  dirty = true;
  if (r.type == kUp) Opened(l);
  if (r.type == kDown) l.up = false, stale_lists = true, r.id = paced ? l.count + 1 : 0;
  if (r.type == kReceive && ++l.count && r.id % 4 == 0 && control->load && wanted.size() < 400)
    wanted.push_back({id, l.conn, Now(), DrawSize()});
  if (r.type) out->Add(r);
}

void Handle(const hitless_event& e) {
  Record r{.flags = uint8_t(e.flags)};
  switch (e.type) {
    case HITLESS_MESSAGE:
    case HITLESS_SEND_FAILED:
    case HITLESS_UP:
    case HITLESS_DOWN:
    case HITLESS_PATH_CHANGED: {
      Link& l = links[e.association];
      if (e.type == HITLESS_UP && l.conn) Complain(kSecondUp, e.association);
      if (e.type == HITLESS_UP) l.conn = ConnOf(e.associations[0]), r.type = kUp;
      if (e.type != HITLESS_SEND_FAILED && (!l.conn || l.ended)) Complain(kNoUp, e.association, e.type);
      if (e.sequence && e.sequence <= l.seen) Complain(kSequence, e.association, e.type);
      if (e.sequence && !owner) Complain(kNotOwner, e.association, e.type);
      if (e.sequence && workers && e.association % workers != seat) Complain(kShare, e.association, e.type);
      l.seen = std::max(l.seen, e.sequence), r.conn = l.conn, r.name = e.association;
      if (e.type == HITLESS_UP) r.id = e.associations[0].restart_of, r.aux = e.contexts ? e.contexts[0] : 0;
      if (e.type == HITLESS_DOWN)
        l.ended = true, r.type = kDown, r.aux = e.reason, r.len = e.flags, full_since.erase(e.association);
      if (e.type == HITLESS_MESSAGE || e.type == HITLESS_SEND_FAILED) r = Described(e, l.conn);
      r.time = batch_at;
      if (!owner) return r.type ? out->Add(r) : void();
      if (!l.hold_until) return Consume(e.association, l, r, e.sequence);
      return l.held.push_back({r, e.sequence});
    }
    case HITLESS_RESUMED: {
      if (worker && !(e.flags & HITLESS_FRESH) && e.generation < generation) Complain(kGeneration, 0, e.generation);
      generation = e.generation, workers = e.workers, seat = e.worker;
      r.len = tenure = __atomic_add_fetch(&control->tenures, 1, __ATOMIC_SEQ_CST), r.hash = generation, r.stream = seat,
      r.type = kResumed;
      out->Add(r);
      commit = 0, next_id = (1000 + tenure) << 40, owner = stale_lists = true, dirty = false, due = Now();
      links.clear(), routes.clear(), progress.clear(), open_requests.clear(), wanted.clear(), full_since.clear();
      Witness(e.checkpoint, e.checkpoint_size);
      std::map<uint64_t, Stamp> counts;
      ReadTable(e.entries, true, true, &counts);
      for (size_t i = 0; i < e.association_count; ++i) {
        const uint64_t id = e.associations[i].association;
        Link& l = links[id];
        l.conn = ConnOf(e.associations[i]), Opened(l);
        out->Add({.conn = l.conn, .type = kListed, .name = id});
        if (!paced) continue;
        const Stamp s = Witness(e.progress[i].checkpoint, e.progress[i].checkpoint_size);
        l.count = s.count;
        if (memcmp(&s, &counts[id], sizeof s)) Complain(kTable, id);
        counts.erase(id);
      }
      for (auto& [id, s] : counts) Complain(kTable, id, 1);  // its Down was never consumed, so it should be listed
      return;
    }
    case HITLESS_TABLE_CHANGED:
      return ReadTable(e.entries, true, false);
    case HITLESS_DEPOSED:
    case HITLESS_LOST:
      owner = false, r.type = e.type == HITLESS_LOST ? kLost : kDeposed, full_since.clear();
      if (e.type == HITLESS_LOST) generation = 0;
      for (auto& [id, l] : links)
        for (; !l.held.empty(); l.held.pop_front())
          if (e.type == HITLESS_LOST && l.held.front().r.type == kSendFailed)
            out->Add({.id = l.held.front().r.id, .type = kForgotten});
      printf("%.3f %s\n", Now() / 1e9, e.type == HITLESS_LOST ? "lost" : "deposed"), fflush(stdout);
      return out->Add(r);
    case HITLESS_ACCEPTED: {
      if (e.ticket < last_ticket) Complain(kBack, 0);
      last_ticket = e.ticket;
      uint64_t last[2] = {};
      for (; !open_requests.empty() && open_requests.front().ticket <= e.ticket; open_requests.pop_front())
        if (open_requests.front().ticket >= e.first_ticket)
          last[open_requests.front().plain] = open_requests.front().id;
      for (; !open_orders.empty() && open_orders.front().ticket <= e.ticket; open_orders.pop_front())
        if (const Open& o = open_orders.front(); o.ticket >= e.first_ticket)
          out->Add({.aux = o.plain, .conn = uint32_t(o.id), .type = kOrderAccepted});
      if (last[0]) out->Add({.id = last[0], .type = kAccepted});
      if (last[1]) out->Add({.id = last[1], .type = kPlainAccepted});
      return;
    }
    case HITLESS_WRITABLE:
      return full_since.erase(e.association), Count(kWritable);
    case HITLESS_SPOOLED:
      Witness(e.checkpoint, e.checkpoint_size);
      r.name = NameOf(e.name), r.len = e.spooled_messages, r.hash = e.spooled_sends, r.type = kSpooled;
      has_last_copies = !owner;
      spool_open = true, spool_ended = false, spool_flags = kFromSpool | (e.flags & (kLate | kExact)), spooled.clear();
      printf("%.3f spooled: flags %u, %lu messages, %lu sends\n", Now() / 1e9, e.flags, e.spooled_messages,
             e.spooled_sends);
      return fflush(stdout), out->Add(r);
    case HITLESS_ANSWERED:
      dirty = true, r.conn = e.contexts[0], r.aux = e.answer, r.type = kDialFailed;
      return out->Add(r);
    case HITLESS_SPOOL_WAITS:
      printf("%.3f waits: %s\n", Now() / 1e9, e.refusal), fflush(stdout);
    default:
      return;
  }
}

void ReadSpool(size_t limit) {
  size_t count = 0;
  if (!spool_ended) {
    batch_at = Now();
    const hitless_status status = hitless_read_spool(client, limit, 0, &count);
    for (size_t i = 0; i < count; ++i) {
      const hitless_event& e = *hitless_event_at(client, i);
      if (e.type == HITLESS_UP) spooled[e.association] = ConnOf(e.associations[0]);
      if (e.type == HITLESS_UP) out->Add({.conn = spooled[e.association], .type = kSpooledUp, .name = e.association});
      if (e.type == HITLESS_TABLE_CHANGED) ReadTable(e.entries, false, true);
      if (e.type != HITLESS_MESSAGE && e.type != HITLESS_SEND_FAILED) continue;
      Record r = Described(e, spooled[e.association]);
      r.flags |= spool_flags, r.time = batch_at, out->Add(r);
    }
    spool_ended = status == HITLESS_END_OF_SPOOL || status == HITLESS_SPOOL_DAMAGED;
    if (spool_ended) out->Add({.aux = status, .type = kSpoolEnd});
    spool_open = spool_ended || status == HITLESS_OK || status == HITLESS_TIMED_OUT;
  }
  if (!spool_ended && !(count && drand48() < .2)) return;
  const hitless_status status = hitless_release_spool(client, 20);
  if (status == HITLESS_OK) out->Add({.type = kReleased});
  if (spool_ended) spool_open = status == HITLESS_TIMED_OUT;
}

void NoteFull() { full_since.try_emplace(hitless_full_association(), Now()), Count(kFull); }
hitless_message Make(const Wanted& w, std::string& payload, uint8_t type) {
  payload = MakeMessage(++next_id, w.due, w.size);
  const hitless_message m{w.association,
                          next_id,
                          payload.data(),
                          payload.size(),
                          Protocol(next_id),
                          uint16_t(DrawZipf(kStreams)),
                          uint16_t(DrawUnordered() != 0)};
  Record r = Describe(kSend, w.conn, m.stream | (m.unordered ? kUnordered : 0), m.payload_protocol, m.payload, m.size);
  r.name = w.association, r.type = type, out->Add(r);
  return m;
}
void SendPlain(const Wanted& w) {
  std::string payload;
  uint64_t ticket;
  const hitless_message m = Make(w, payload, kPlainSend);
  const hitless_status status = hitless_send(client, &m, 0, &ticket);
  if (status == HITLESS_OK) return open_requests.push_back({ticket, next_id, true});
  out->Retract();
  if (status == HITLESS_QUEUE_FULL) NoteFull();
  if (status == HITLESS_INVALID) Complain(kRefusal, w.association, status);
}

bool Commit(const std::vector<hitless_message>& sends) {
  std::vector<uint8_t> packed;
  const auto put = [&](uint64_t association, Key key, const Stamp* value) {
    const hitless_entry e{association, &key, sizeof key, value, value ? sizeof *value : 0};
    const size_t size = hitless_pack_entry(nullptr, 0, &e);
    packed.resize(packed.size() + size), hitless_pack_entry(&packed[packed.size() - size], size, &e);
  };
  const Stamp now{tenure, ++commit};
  put(0, {1, tenure}, &now);
  const int shared = worker && lrand48() % 4 == 0 ? lrand48() % 3 : -1;
  if (shared >= 0) put(0, {3, uint64_t(shared)}, &now);
  std::vector<hitless_progress> steps;
  for (auto [id, through] : progress) {
    Link& l = links[id];
    l.stamp = {tenure, commit, l.count};
    steps.push_back({id, through, l.up ? &l.stamp : nullptr, l.up ? sizeof l.stamp : 0});
    put(id, {4}, l.up ? &l.stamp : nullptr);
    const Stamp route{0, 0, l.conn};
    if (relays && l.up != routes.contains(id)) put(0, {2, id}, l.up ? &route : nullptr);
  }
  uint64_t ticket;
  out->Add({.aux = commit, .type = kCommit});
  const hitless_entries changes{packed.data(), packed.size()};
  const hitless_status status =
      paced ? hitless_commit_progress_changes(client, steps.data(), steps.size(), sends.data(), sends.size(), &now,
                                              sizeof now, changes, 0, &ticket)
            : hitless_commit_changes(client, sends.data(), sends.size(), &now, sizeof now, changes, 0, &ticket);
  if (status != HITLESS_OK) {
    out->Add({.aux = status, .type = kCommitRefused});
    if (status == HITLESS_QUEUE_FULL) NoteFull();
    if (status != HITLESS_QUEUE_FULL && status != HITLESS_NOT_OWNER)
      printf("%.3f refused: %s\n", Now() / 1e9, hitless_last_error()->reason), Complain(kRefusal, 0, status);
    return false;
  }
  if (shared >= 0) out->Add({.id = tenure, .aux = commit, .stream = uint16_t(shared), .type = kShared});
  for (auto [id, through] : progress)
    if (relays && links[id].up != routes.contains(id))
      links[id].up ? void(routes[id] = links[id].conn) : void(routes.erase(id)), stale_lists = true;
  open_requests.push_back({ticket, commit, false}), dirty = false, progress.clear();
  return true;
}

void Work(double rate) {
  const uint64_t now = Now();
  for (auto& [id, l] : links)
    if (l.hold_until && (l.hold_until < now || stopping)) {
      for (l.hold_until = 0; !l.held.empty(); l.held.pop_front())
        Consume(id, l, l.held.front().r, l.held.front().sequence);
    }
  if (stale_lists) {
    own.clear(), all.assign(routes.begin(), routes.end()), stale_lists = false;
    for (auto& [id, l] : links)
      if (l.up) own.push_back({id, l.conn});
  }
  static uint64_t next_hold, next_connect;
  if (paced && control->load && now > next_hold && !own.empty()) {
    const uint64_t id = own[lrand48() % own.size()].first;
    if (links[id].conn % 5 == 0) links[id].hold_until = now + DrawGap(1.5), next_hold = now + DrawGap(5), Count(kHold);
  }
  if (!control->load || control->plant || own.empty() || now - due > 3e9) due = std::max(due, now);
  for (; due < now && wanted.size() < 500; due += DrawGap(rate * .75)) {
    const auto& from = !all.empty() && lrand48() % 2 ? all : own;
    const size_t i = DrawZipf(from.size());
    const auto [id, conn] = from[lrand48() % 4 ? i : from.size() - 1 - i];  // the newest are those that close
    wanted.push_back({id, conn, due, DrawSize()});
  }
  std::vector<uint64_t> to_close;
  for (auto [id, conn] : own)
    if (Link& l = links[id]; l.close_at && l.close_at < now) {
      for (int i = lrand48() % 3 ? 0 : lrand48() % 150; i--;) wanted.push_back({id, conn, now, DrawSize()});
      to_close.push_back(id);
    }
  std::deque<std::string> payloads;
  std::vector<hitless_message> sends;
  std::erase_if(wanted, [](const Wanted& w) {
    if (full_since.contains(w.association)) return true;
    const bool plain = !commits || (mixed && lrand48() % 8 == 0 && links.contains(w.association));
    if (plain) SendPlain(w);
    return plain;
  });
  for (size_t bytes = 0; !wanted.empty() && bytes < 2 << 20; wanted.pop_front())
    sends.push_back(Make(wanted.front(), payloads.emplace_back(), kSend)), bytes += wanted.front().size;
  if (commits && (dirty || !sends.empty()) && !Commit(sends) && !sends.empty()) Commit({});
  for (uint64_t id : to_close) {
    Link& l = links[id];
    out->Add({.conn = l.conn, .type = uint8_t(l.conn % 4 == 3 ? kAbortAsked : kCloseAsked)});
    uint64_t ticket;
    const hitless_status status = (l.conn % 4 == 3 ? hitless_abort : hitless_shutdown)(client, id, &ticket);
    if (status != HITLESS_QUEUE_FULL) l.close_at = 0;
    if (status == HITLESS_OK) open_orders.push_back({ticket, l.conn, false});
  }
  static uint64_t idle_since;
  if (control->load || control->app_deaf || control->peer_deaf || !open_requests.empty()) idle_since = now;
  if (now - idle_since > 3.5e9)
    for (auto [id, since] : std::exchange(full_since, {})) Complain(kNoWritable, id, routes.contains(id));
  const hitless_figures* figures;
  if (control->load && !own.empty() && lrand48() % 200 == 0 &&
      hitless_inspect(client, own.back().first, 0, &figures) == HITLESS_OK)
    Count(kInspected);
  static const double connects = Number("connects");
  if (connects && control->load && now > next_connect) {
    next_connect = now + DrawGap(connects);
    const uint32_t peer = 1 + lrand48() % long(Number("peers")),
                   port = kConnectPorts + __atomic_fetch_add(&control->connects, 1, __ATOMIC_SEQ_CST),
                   conn = peer << 16 | port;
    uint64_t ticket;
    if (!hitless_connect(client, ("10.1.1." + std::to_string(peer)).c_str(), kSctpPort, conn, port, nullptr, &ticket))
      out->Add({.conn = conn, .type = kDial}), open_orders.push_back({ticket, conn, true});
  }
}
}  // namespace

int main(int, char** argv) {
  arguments = argv;
  signal(SIGTERM, [](int) { stopping = 1; });
  out = new Log(Option("log"));
  control = static_cast<Control*>(Map(Option("control"), 4096));
  const std::string extras = getenv("APP_EXTRAS") ? getenv("APP_EXTRAS") : "";
  commits = Option("mode") != "plain", worker = Option("mode") == "worker", relays = Number("relays");
  paced = worker || (commits && extras.find("paced") != extras.npos), mixed = extras.find("mixed") != extras.npos;
  srand48(Number("seed"));
  const std::string application = Option("application", "check"), key = Option("key"), a = Option("a"), b = Option("b");
  const char* endpoints[] = {a.c_str(), b.c_str()};
  const hitless_options options{.size = sizeof options,
                                .application = application.c_str(),
                                .endpoints = endpoints,
                                .endpoint_count = 2,
                                .key_file = key.c_str(),
                                .receive_buffer = size_t(Number("buffer")),
                                .flags = uint32_t(HITLESS_REPORT_ACCEPTANCE | worker * HITLESS_WORKER |
                                                  paced * HITLESS_PER_ASSOCIATION | commits * HITLESS_MANUAL_COMMIT)};
  char error[256];
  if (!(client = hitless_open(&options, error, sizeof error))) return fprintf(stderr, "%s\n", error), 2;
  for (const double rate = Number("rate"); !stopping;) {
    const size_t limit = control->app_slow_us ? 16 : 4096;
    pollfd readable{hitless_descriptor(client), POLLIN};
    batch_at = Now();
    const size_t count = control->app_deaf || poll(&readable, 1, 0) < 1 ? 0 : hitless_receive(client, limit, 0);
    for (size_t i = 0; i < count; ++i) Handle(*hitless_event_at(client, i));
    if (owner) Work(rate);
    if ((owner || has_last_copies) && spool_open && !control->app_deaf) ReadSpool(std::min<size_t>(limit, 512));
    if (count < 512) usleep(1500 + control->app_slow_us);
  }
  if (!owner) return 0;
  const bool committed = commits ? Commit({}) : !hitless_commit(client, nullptr, 0, nullptr, 0, 1000, nullptr);
  if (committed && hitless_finish(client, 2000) == HITLESS_OK)
    out->Add({.id = next_id, .aux = commit, .type = kFinished});
  hitless_close(client);
}
