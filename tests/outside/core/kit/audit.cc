// audit FOLDER plain|twin|worker [story=CONN]: compares what the peers, the wire and the applications have logged.
// It knows no faults and excuses nothing. It prints "count NAME N", "find NAME TIME TEXT" and "wait DIRECTION SECOND
// LONGEST". A commit "stands" once it was accepted, its stamp was shown to anybody, or one of its sends was on the
// wire.
#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "more.h"
using std::map, std::string, std::vector, std::unordered_map;
using u64 = uint64_t;

struct Process {
  string name;
  vector<Record> log;
  bool lives = false;
};
struct Tenure {
  Process* process;
  u64 number = 0, accepted = 0, shown = 0, plain_accepted = 0, began = 0, ended = 0;
  char end = 0;
  map<u64, u64> accepted_at;
};
struct Act {
  Record r;
  Tenure* t;
  Process* p;
  u64 commit = 0, released = 0, order = 0;
  bool refused = false, plain = false;
  uint32_t spool_flags = 0;
};
struct Inbound {
  Record sent{};
  u64 sacked = 0, wired = 0;
  vector<Act*> reads;
};
struct Outbound {
  Act* send = nullptr;
  bool forgotten = false;
  u64 sacked = 0, wired = 0;
  vector<Record> got;
  vector<Act*> notices;
};
struct Call {
  u64 peer_up = 0, peer_down = 0, peer_why = 0, peer_abort = 0, app_abort = 0, closing = 0, app_up = 0, dial = 0,
      dial_accepted = 0, close_accepted = 0, gateway_abort = 0, wire_abort = 0;
  int lives = 0;
  Tenure* dialler = nullptr;
  vector<Act*> downs, ups, answers;
  std::set<u64> ids;
};
map<string, u64> counts;
unordered_map<u64, Inbound> in;
unordered_map<u64, Outbound> out;
map<uint32_t, Call> calls;
map<u64, Tenure> tenures;
bool commits;

void Find(const string& what, u64 time, uint32_t conn, u64 id, const string& text = "") {
  printf("find %s %.3f conn=%u(%u:%u) id=%lx %s\n", what.c_str(), time / 1e9, conn, conn >> 16, conn & 0xffff, id,
         text.c_str());
}
string Say(const Act* a) {
  char b[200];
  snprintf(b, sizeof b, "[%s t%lu%c c%lu acc%lu shown%lu at %.3f flags %d]", a->p->name.c_str(),
           a->t ? a->t->number : 0, a->t && a->t->end ? a->t->end : '-', a->commit, a->t ? a->t->accepted : 0,
           a->t ? a->t->shown : 0, a->r.time / 1e9, a->r.flags);
  return b;
}
vector<Record> Load(const string& path) {
  std::ifstream f(path, std::ios::binary);
  Record head{};
  f.read((char*)&head, sizeof head);
  vector<Record> all(head.id);
  f.read((char*)all.data(), all.size() * sizeof head);
  if (path.ends_with("wire.rec")) counts["wire_dropped"] = head.aux;
  return all;
}
bool Spooled(const Act* a) { return a->r.flags & kFromSpool; }
bool Confirmed(const Act* a) { return a->t && a->commit && a->commit <= a->t->accepted; }
bool Stands(const Act* a) { return Confirmed(a) || (a->t && a->commit && a->commit <= a->t->shown); }
bool Kept(const Act* a) { return Stands(a) || (a->t && a->commit && a->t->end == 'L'); }

void Wire(const vector<Record>& log) {
  struct Chunk {
    u64 id, sacked;
    uint32_t hash;
    uint8_t flags;
  };
  struct Flow {
    map<int64_t, Chunk> chunks;
    std::set<int64_t> open;
    int64_t last = 0;
    bool begun = false;
    int64_t Widen(uint32_t tsn) const { return last + int32_t(tsn - uint32_t(last)); }
  };
  map<std::tuple<uint32_t, bool, uint32_t>, Flow> flows;  // by the receiver's tag
  map<std::pair<uint32_t, uint32_t>, std::set<uint32_t>> other_tags;
  for (const Record& r : log) {
    const bool ours = r.flags & kFromGateway;
    const uint32_t tag = r.aux >> 32;
    if (r.type == kWireOther) {
      if (r.stream == 2) other_tags[{r.conn, tag}].insert(r.id), other_tags[{r.conn, r.id}].insert(tag);
      if (r.stream == 6 && ours && !calls[r.conn].gateway_abort) calls[r.conn].gateway_abort = r.time;
      if (r.stream == 6 && !ours && !calls[r.conn].wire_abort) calls[r.conn].wire_abort = r.time;
    } else if (r.type == kWireData) {
      if (r.len <= 1 && (r.flags & 3) == 3) continue;
      Flow& f = flows[{r.conn, ours, tag}];
      if (!f.begun) f.begun = true, f.last = uint32_t(r.aux);
      const int64_t tsn = f.Widen(r.aux);
      f.last = std::max(f.last, tsn);
      auto [at, fresh] = f.chunks.insert({tsn, {r.id, 0, r.hash, r.flags}});
      if (fresh) f.open.insert(tsn);
      if (!fresh && at->second.hash != r.hash && ours) Find("wire_tsn_with_two_contents", r.time, r.conn, r.id);
      if (fresh && r.flags & kFirst && r.id) {
        u64& wired = ours ? out[r.id].wired : in[r.id].wired;
        if (wired && ours) Find("wire_send_under_two_tsns", r.time, r.conn, r.id);
        wired = r.time;
      }
    } else if (r.type == kWireAck || r.type == kWireGap) {
      for (uint32_t other : other_tags[{r.conn, tag}]) {
        auto it = flows.find({r.conn, !ours, other});
        if (it == flows.end()) continue;
        Flow& f = it->second;
        const int64_t high = f.Widen(r.type == kWireAck ? r.aux : r.id),
                      low = r.type == kWireAck ? INT64_MIN : f.Widen(r.id >> 32);
        if (ours && high > f.last) Find("wire_sack_of_unsent", r.time, r.conn, high - f.last);
        for (auto o = f.open.lower_bound(low); o != f.open.end() && *o <= high; o = f.open.erase(o))
          f.chunks[*o].sacked = r.time;
      }
    }
  }
  for (auto& [key, f] : flows)
    for (auto c = f.chunks.begin(); c != f.chunks.end(); ++c) {
      if (!(c->second.flags & kFirst) || !c->second.id) continue;
      u64 when = 0;
      int64_t tsn = c->first;
      for (auto d = c; d != f.chunks.end() && d->first == tsn++ && d->second.sacked; ++d) {
        when = std::max(when, d->second.sacked);
        if (!(d->second.flags & kLast)) continue;
        (std::get<1>(key) ? out[c->second.id].sacked : in[c->second.id].sacked) = when;
        break;
      }
    }
}

void Peer(const vector<Record>& log, bool lives) {
  for (const Record& r : log) {
    Call& c = calls[r.conn];
    if (!lives && r.type == kDial) ++c.lives;  // Its end is in no log.
    if (!lives && r.type == kUp) ++c.lives;
    if (r.type == kSend) in[r.id].sent = r;
    if (r.type == kReceive) out[r.id].got.push_back(r);
    if (r.type == kUp) c.peer_up = r.time, ++c.lives, c.peer_down = 0;
    if (r.type == kDown) c.peer_down = r.time, c.peer_why = r.aux;
    if (r.type == kAbortAsked) c.peer_abort = r.time;
    if (r.type == kCloseAsked) c.closing = r.time;
  }
}

vector<std::pair<Record, Tenure*>> stamps;
map<u64, std::set<uint32_t>> conns_of_id;
u64 last_fresh;
void Application(Process& p) {
  Tenure* t = nullptr;
  vector<Act*> open, unreleased;
  Record spool{};
  u64 order = 0, read_of_spool = 0, sends_of_spool = 0;
  for (size_t i = 0; i < p.log.size(); ++i) {
    const Record& r = p.log[i];
    const auto act = [&] { return new Act{.r = r, .t = t, .p = &p, .order = ++order}; };
    if (r.conn && (r.type == kUp || r.type == kListed))
      conns_of_id[r.name].insert(r.conn), calls[r.conn].ids.insert(r.name), calls[r.conn].app_up = r.time;
    if (r.type == kSpooledUp) calls[r.conn].app_up = r.time;
    if ((r.type == kUp || r.type == kListed) && !r.name) Find("association_zero", r.time, r.conn, 0);
    switch (r.type) {
      case kResumed:
        if (r.flags & kFresh) last_fresh = std::max(last_fresh, r.time);
        t = &tenures[r.len], t->process = &p, t->number = r.len, t->began = r.time, open.clear(), ++counts["tenures"];
        break;
      case kInherited:
      case kSeen:
        stamps.push_back({r, t});
        break;
      case kLost:
      case kDeposed:
        if (t && !t->end) t->end = r.type == kLost ? 'L' : 'D', t->ended = r.time;
        ++counts[r.type == kLost ? "lost_events" : "deposed_events"], open.clear();
        if (r.type == kLost) Find("note_lost", r.time, 0, 0, p.name);
        break;
      case kReceive:
      case kSendFailed: {
        Act* a = act();
        (r.type == kReceive ? in[r.id].reads : out[r.id].notices).push_back(a);
        if (Spooled(a)) {
          unreleased.push_back(a), a->spool_flags = spool.flags;
          if (r.type == kReceive && read_of_spool++ == spool.len)
            Find("spool_has_more_messages_than_announced", r.time, 0, spool.len, p.name);
          if (r.type == kSendFailed && sends_of_spool++ == spool.hash)
            Find("spool_has_more_sends_than_announced", r.time, 0, spool.hash, p.name);
        } else if (t && !t->end)
          open.push_back(a);
        break;
      }
      case kSend:
      case kPlainSend: {
        Act* a = out[r.id].send = act();
        a->plain = r.type == kPlainSend;
        if (!a->plain) open.push_back(a);
        break;
      }
      case kUp:
      case kDown:
      case kDialFailed: {
        Act* a = act();
        (r.type == kUp     ? calls[r.conn].ups
         : r.type == kDown ? calls[r.conn].downs
                           : calls[r.conn].answers)
            .push_back(a);
        if (t && !t->end) open.push_back(a);
        break;
      }
      case kForgotten:
        out[r.id].forgotten = true;
        break;
      case kOrderAccepted:
        (r.aux ? calls[r.conn].dial_accepted : calls[r.conn].close_accepted) = r.time;
        break;
      case kDial:
        calls[r.conn].dial = r.time, calls[r.conn].dialler = t;
        break;
      case kAbortAsked:
        calls[r.conn].app_abort = r.time;
        break;
      case kCloseAsked:
        calls[r.conn].closing = r.time;
        break;
      case kCommit:
        if (i + 1 < p.log.size() && p.log[i + 1].type == kCommitRefused) {
          std::erase_if(open, [](Act* a) { return a->refused = a->r.type == kSend; }), ++counts["commits_refused"];
        } else {
          for (Act* a : open) a->commit = r.aux;
          open.clear(), ++counts["commits"];
        }
        break;
      case kAccepted:
        t->accepted = r.id, t->accepted_at[r.id] = r.time;
        break;
      case kPlainAccepted:
        t->plain_accepted = r.id;
        break;
      case kFinished:
        t->accepted = r.aux, t->plain_accepted = r.id, t->accepted_at[r.aux] = r.time, t->end = t->end ?: 'F',
        ++counts["finishes"];
        break;
      case kSpooled:
        spool = r, unreleased.clear(), read_of_spool = sends_of_spool = 0, ++counts["spools"],
        counts["spools_exact"] += !!(r.flags & kExact);
        if (r.flags & 128) Find("spool_damaged", r.time, 0, r.len, p.name);
        break;
      case kSpoolEnd:
        if (r.aux == 9) Find("spool_damaged_at_its_end", r.time, 0, 0, p.name);
        break;
      case kReleased:
        for (Act* a : unreleased) a->released = r.time;
        unreleased.clear(), ++counts["releases"];
        break;
      case kWrong:
        Find(string("rule_") + kWrongs[r.aux], r.time, r.conn, r.id, p.name);
        break;
      case kTally:
        ++counts[kTallies[r.aux]];
        break;
    }
  }
}

// What is wrong with a second coming, or nothing.
string Repeat(const vector<Act*>& acts, size_t n) {
  const Act* again = acts[n];
  for (size_t i = 0; i < n; ++i) {
    const Act* a = acts[i];
    if (a->released && a->released < again->r.time) return "after_release";
    if (a->t == again->t && !Spooled(a) && !Spooled(again)) return "in_one_tenure";
    if (commits && !Spooled(a) && !Spooled(again) && Stands(a) && Stands(again)) return "committed_twice";
    if (commits && !Spooled(a) && Confirmed(a) && Spooled(again)) return "spooled_after_accepted_commit";
    if (commits && !Spooled(a) && Confirmed(a)) return "after_accepted_commit";
    if (commits && !Spooled(a) && Stands(a) && Spooled(again) && again->spool_flags & kExact)
      return "committed_and_in_exact_spool";
    if (commits && !Spooled(a) && Kept(a) && a->t->end == 'L' && a->p == again->p) return "own_kept_commit";
    if (commits && Spooled(a) && !Spooled(again) && Stands(again)) return "spooled_and_committed";
    if (!commits && !Spooled(a) && a->t && a->t->end == 'F') return "after_finish";
    if (!commits && !Spooled(a) && a->p == again->p && a->t && a->t->end != 'D') return "to_one_process";
  }
  const bool other = std::any_of(acts.begin(), acts.begin() + n, [&](Act* a) { return a->p != again->p; });
  const bool flagged =
      std::any_of(acts.begin() + 1, acts.begin() + n + 1, [](Act* a) { return a->r.flags & kMaybeSeen; }) ||
      acts[0]->r.flags & kMaybeSeen;
  if (!(again->r.flags & kMaybeSeen) && other) return flagged ? "unflagged_but_an_earlier_was" : "unflagged";
  return "";
}
bool Earlier(const Act* a, const Act* b) { return a->p == b->p ? a->order < b->order : a->r.time < b->r.time; }

int main(int, char** argv) {
  arguments = argv;
  const string folder = argv[1];
  commits = argv[2] != string("plain");
  std::set<string> living;
  std::ifstream alive(folder + "/living.txt");
  for (string name; alive >> name;) living.insert(name);
  if (const uint32_t conn = Number("story")) {
    for (auto& e : std::filesystem::directory_iterator(folder))
      if (e.path().extension() == ".rec")
        for (const Record& r : Load(e.path()))
          if (r.conn == conn || (!r.conn && (r.type == kLost || r.type == kDeposed || r.type == kResumed ||
                                             r.type == kSpooled || r.type == kReleased || r.type == kSpoolEnd)))
            printf("%.6f %s type=%d id=%lx aux=%lx len=%u stream=%u flags=%u name=%lx\n", r.time / 1e9,
                   e.path().stem().c_str(), r.type, r.id, r.aux, r.len, r.stream, r.flags, r.name);
    return 0;
  }
  for (auto& e : std::filesystem::directory_iterator(folder)) {
    const string name = e.path().stem();
    if (e.path().extension() != ".rec") continue;
    if (name == "wire")
      Wire(Load(e.path()));
    else if (name.starts_with("peer"))
      Peer(Load(e.path()), living.contains(name));
    else
      Application(*new Process{name, Load(e.path()), living.contains(name)});
  }
  for (auto& [r, to] : stamps)
    if (auto t = tenures.find(r.id); t != tenures.end()) t->second.shown = std::max(t->second.shown, r.aux);
  for (auto& [id, o] : out)
    if (o.send && o.wired && !o.send->plain && !o.send->refused && o.send->t)
      o.send->t->shown = std::max(o.send->t->shown, o.send->commit);

  map<std::pair<string, u64>, u64> waits;
  const auto waited = [&](const char* way, u64 from, u64 to) {
    u64& w = waits[{way, from / 100000000}];
    if (to > from) w = std::max(w, to - from);
  };
  const auto told = [&](uint32_t conn, uint32_t flag) {
    return std::ranges::any_of(calls[conn].downs, [&](Act* a) { return a->r.len & flag; });
  };
  const auto graceful = [&](uint32_t conn) {
    return calls[conn].lives == 1 && std::ranges::any_of(calls[conn].downs, [&](Act* a) { return a->r.aux == 0; });
  };

  vector<u64> ids;
  for (auto& [id, m] : in) ids.push_back(id);
  std::ranges::sort(ids);
  unordered_map<u64, u64> names;
  struct Stream {
    Act* latest = nullptr;
    u64 skipped = 0;
  };
  map<std::tuple<uint32_t, uint16_t, u64>, Stream> streams;
  for (u64 id : ids) {
    Inbound& m = in[id];
    const Record& s = m.sent;
    if (!s.time) {
      if (!m.reads.empty()) Find("in_phantom", m.reads[0]->r.time, m.reads[0]->r.conn, id);
      continue;
    }
    counts["in_sacked"] += !!m.sacked;
    Stream& stream = streams[{s.conn, s.stream, id >> 32}];
    const bool ordered = !(s.stream & kUnordered);
    if (m.reads.empty()) {
      if (m.sacked)
        Find(told(s.conn, 8) ? "in_sacked_lost_told" : "in_sacked_lost", m.sacked, s.conn, id,
             stream.skipped && ordered ? "behind a hole" : "");
      else if (graceful(s.conn) && m.wired)
        Find("in_missing_at_graceful_close", s.time, s.conn, id);
      else if (!calls[s.conn].peer_down && calls[s.conn].lives == 1)
        Find(m.wired ? "open_in" : "note_never_transmitted", s.time, s.conn, id);
      stream.skipped = id;
      continue;
    }
    std::ranges::sort(m.reads, Earlier);
    Act* first = m.reads[0];
    ++counts["in_delivered"], counts["in_from_spool"] += Spooled(m.reads.back());
    waited("in", s.time, first->r.time);
    for (Act* a : m.reads) {
      if (a->r.hash != s.hash || a->r.len != s.len || a->r.stream != s.stream)
        Find("in_corrupt", a->r.time, s.conn, id);
      if (a->r.conn != s.conn) Find("in_wrong_association", a->r.time, s.conn, id, Say(a));
      if (a->r.name != first->r.name) Find("in_name_changed", a->r.time, s.conn, id);
    }
    if (!names.insert({first->r.name, id}).second) Find("in_name_shared", first->r.time, s.conn, id);
    for (size_t n = 1; n < m.reads.size(); ++n)
      if (const string what = Repeat(m.reads, n); what.empty())
        ++counts["in_repeats_allowed"];
      else
        Find("in_repeat_" + what, m.reads[n]->r.time, s.conn, id, Say(m.reads[n - 1]) + Say(m.reads[n]));
    if (commits && std::ranges::none_of(m.reads, [](Act* a) { return Spooled(a) || Kept(a); }) && m.sacked) {
      if (std::ranges::any_of(m.reads, [](Act* a) { return a->commit && a->t && !a->t->end && !a->p->lives; }))
        ++counts["in_commit_in_doubt"];
      else
        Find("in_read_but_never_committed", m.reads.back()->r.time, s.conn, id, Say(m.reads.back()));
    }
    if (!ordered) continue;
    if (stream.latest && Earlier(first, stream.latest))
      Find(Spooled(stream.latest) ? "in_overtaken_spooled" : "in_overtaken", first->r.time, s.conn, id,
           Say(stream.latest) + Say(first));
    else
      stream.latest = first;
    if (stream.skipped && !Spooled(first) && !told(s.conn, 8) && !calls[s.conn].downs.empty())
      Find("in_skip_untold", first->r.time, s.conn, id, Say(first));
    stream.skipped = 0;
  }

  ids.clear(), names.clear();
  for (auto& [id, m] : out) ids.push_back(id);
  std::ranges::sort(ids);
  struct Outgoing {
    u64 latest = 0, skipped = 0;
  };
  map<std::tuple<u64, uint16_t, Tenure*>, Outgoing> outgoing;
  for (u64 id : ids) {
    Outbound& m = out[id];
    if (!m.send) {
      if (!m.got.empty() || !m.notices.empty())
        Find("out_phantom", m.got.empty() ? m.notices[0]->r.time : m.got[0].time, 0, id);
      continue;
    }
    Act* a = m.send;
    const Record& s = a->r;
    if (a->refused) {
      if (m.wired || !m.got.empty() || !m.notices.empty()) Find("out_refused_had_effect", s.time, s.conn, id);
      continue;
    }
    const bool accepted = a->plain ? id <= a->t->plain_accepted : Confirmed(a);
    const bool effective = accepted || (!a->plain && Stands(a) && a->t->end != 'L');
    counts["out_accepted"] += accepted, counts["out_listed"] += !m.notices.empty(),
        counts["out_received"] += !m.got.empty();
    std::ranges::sort(m.notices, Earlier);
    u64 name = 0;
    for (size_t n = 0; n < m.notices.size(); ++n) {
      Act* f = m.notices[n];
      counts["out_never_sent"] += !!(f->r.flags & kNeverSent);
      if (f->r.flags & kNeverSent && (m.wired || !m.got.empty()))
        Find("out_never_sent_was_sent", f->r.time, s.conn, id, Say(a) + Say(f));
      if (f->r.hash != s.hash || f->r.stream != s.stream) Find("out_notice_corrupt", f->r.time, s.conn, id);
      if (f->r.conn && f->r.conn != s.conn) Find("out_notice_wrong_association", f->r.time, s.conn, id);
      if (n && f->r.name != name)
        Find("out_notice_name_changed", f->r.time, s.conn, id, Say(m.notices[n - 1]) + Say(f));
      name = f->r.name;
      if (name && names.insert({name, id}).first->second != id) Find("out_notice_name_shared", f->r.time, s.conn, id);
      if (const string what = n ? Repeat(m.notices, n) : ""; !what.empty())
        Find("out_notice_repeat_" + what, f->r.time, s.conn, id, Say(a) + Say(m.notices[n - 1]) + Say(f));
    }
    Outgoing& stream = outgoing[{s.name, s.stream, a->t}];
    if (m.got.empty()) {
      const bool unread = m.sacked && (calls[s.conn].peer_down || calls[s.conn].lives > 1);
      if (unread)
        ++counts["out_sacked_and_unread_by_the_peer"];
      else if (m.notices.empty() && m.forgotten)
        Find("out_unconsumed_notice_never_came_again", s.time, s.conn, id, Say(a));
      else if (m.notices.empty() && effective)
        Find(told(s.conn, 16) ? "out_accepted_vanished_told" : "out_accepted_vanished", s.time, s.conn, id, Say(a));
      else if (m.notices.empty() && a->p->lives)
        Find("out_of_living_sender_vanished", s.time, s.conn, id, Say(a));
      if (effective && m.notices.empty() == false && !calls[s.conn].peer_down && calls[s.conn].lives == 1 &&
          calls[s.conn].downs.empty())
        Find("note_listed_without_down", s.time, s.conn, id, Say(a) + Say(m.notices[0]));
      if (effective && graceful(s.conn) && m.wired && !m.sacked)
        Find("out_unacknowledged_at_graceful_close", s.time, s.conn, id);
      if (effective && !unread) stream.skipped = id;
      continue;
    }
    waited("out", s.time, m.got[0].time);
    if (m.got.size() > 1) Find("out_twice", m.got[1].time, s.conn, id);
    if (m.got[0].len < s.len && !m.notices.empty() && calls[s.conn].peer_down) {
      ++counts["out_cut_short_by_an_end"];
      continue;
    }
    if (m.got[0].hash != s.hash || m.got[0].stream != s.stream || m.got[0].conn != s.conn)
      Find("out_corrupt", m.got[0].time, s.conn, id);
    if (s.stream & kUnordered) continue;
    if (m.got[0].time < stream.latest) Find("out_overtaken", m.got[0].time, s.conn, id, Say(a));
    if (stream.skipped) Find("out_skipped_one", m.got[0].time, s.conn, id, Say(out[stream.skipped].send) + Say(a));
    stream = {std::max(stream.latest, m.got[0].time), 0};
  }

  for (auto& [id, conns] : conns_of_id)
    if (++counts["association_ids"], conns.size() > 1)
      Find("association_id_reused", calls[*conns.begin()].app_up, *conns.begin(), id);
  for (auto& [conn, c] : calls) {
    if (!conn) continue;
    counts["associations"] += !!c.peer_up;
    if (c.dial) {
      ++counts["connects"];
      const auto kept = [](Act* a) { return commits ? Stands(a) : !(a->r.flags & kMaybeSeen); };
      if (std::ranges::count_if(c.answers, kept) + std::ranges::count_if(c.ups, kept) > 1 && c.lives < 2)
        Find("connect_answered_twice", c.dial, conn, 0);
      counts["connects_accepted"] += !!c.dial_accepted;
      if (c.answers.empty() && !c.app_up && c.dial_accepted)
        Find(last_fresh > c.dial ? "note_connect_went_with_lineage" : "connect_never_answered", c.dial, conn,
             c.dialler->number);
      for (Act* a : c.answers) Find("note_connect_failed_" + std::to_string(a->r.aux), a->r.time, conn, 0);
    }
    if (c.lives != 1) continue;
    if (c.ids.size() > 1) Find("association_with_two_ids", c.app_up, conn, 0);
    if (!c.app_up && !c.dial) Find("end_up_only_at_the_peer", c.peer_up, conn, 0);
    for (const vector<Act*>* acts : {&c.ups, &c.downs})
      if (commits && std::ranges::count_if(*acts, [](Act* a) { return Confirmed(a); }) > 1)
        Find("up_or_down_committed_twice", acts->back()->r.time, conn, 0, Say(acts->front()) + Say(acts->back()));
    counts["closes_accepted"] += !!c.close_accepted;
    if (c.close_accepted && !c.peer_down && c.downs.empty() && last_fresh < c.close_accepted)
      Find("open_after_accepted_close", c.close_accepted, conn, 0);
    const bool asked = c.peer_abort || c.app_abort;
    if (c.peer_down) ++counts[asked ? "ends_by_abort" : c.peer_why ? "ends_unasked" : "ends_graceful"];
    if (c.peer_down && c.peer_why && !asked)
      Find(c.closing ? "end_close_failed" : "end_unasked", c.peer_down, conn, 0,
           string(c.gateway_abort && c.gateway_abort < c.peer_down ? "by the pair's ABORT" : "by the peer") +
               (c.downs.empty() ? "" : " reason " + std::to_string(c.downs[0]->r.aux)));
    if (c.peer_down && !c.peer_why && !c.closing) Find("end_shut_down_unasked", c.peer_down, conn, 0);
    if (!c.peer_down && !c.downs.empty()) Find("open_at_the_peer", c.downs[0]->r.time, conn, c.downs[0]->r.aux);
    if (c.peer_down && c.downs.empty() && c.app_up) Find("end_without_down", c.peer_down, conn, 0);
    for (Act* d : c.downs) {
      const u64 why = d->r.aux;
      if (why == 0 && c.peer_down && c.peer_why && !(d->r.len & 1024) && !c.peer_abort)
        Find("down_graceful_but_peer_failed", d->r.time, conn, c.peer_why);
      if (why == 0 && !c.closing) Find("down_graceful_unasked", d->r.time, conn, 0);
      if (why == 1 && !c.wire_abort) Find("down_peer_aborted_untrue", d->r.time, conn, 0);
      if (why == 1 && c.peer_down && !c.peer_why) Find("down_aborted_but_peer_closed", d->r.time, conn, 0);
      if (why == 5 && !c.app_abort) Find("down_application_aborted_untrue", d->r.time, conn, 0);
      if (why == 2 || why == 4 || why == 7) Find("down_reason_" + std::to_string(why), d->r.time, conn, 0);
      if (why == 3)
        Find(c.peer_down && c.peer_down < d->r.time ? "note_unreachable_after_its_end" : "end_unreachable", d->r.time,
             conn, 0);
    }
  }
  // A twin must be handed the last accepted checkpoint of its lineage's history, or a later one.
  for (auto& [r, to] : stamps) {
    auto from = tenures.find(r.id);
    if (argv[2] != string("twin") || r.type != kSeen || from == tenures.end() || !to || to == &from->second ||
        !to->accepted)
      continue;
    auto later = from->second.accepted_at.upper_bound(r.aux);
    if (++counts["checkpoints_handed_over"], later != from->second.accepted_at.end())
      Find("accepted_commit_undone", r.time, 0, r.id,
           "got " + std::to_string(r.aux) + " of " + std::to_string(from->second.accepted) + " in tenure " +
               std::to_string(to->number));
  }
  for (auto& [key, w] : waits)
    if (w > 5e8) printf("wait %s %.1f %.3f\n", key.first.c_str(), key.second / 10., w / 1e9);
  for (auto& [name, n] : counts) printf("count %s %lu\n", name.c_str(), n);
}
