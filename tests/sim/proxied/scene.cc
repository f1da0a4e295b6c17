#include "proxied/scene.h"

#include "base/overloaded.h"
#include "mailbox/aside_queue.h"
#include "mailbox/retained_reads.h"

namespace hitless::sim {
namespace {

// After this the proxy has seen a backend's return, or has given up waiting for one.
constexpr Duration kOutageIsOverAfter = 12s;

// The contents of one of the mailboxes that the operator reads.
std::vector<sctp::Send> SendsIn(const node::Replica& replica, std::string_view suffix) {
  std::vector<sctp::Send> sends;
  const mailbox::Mailbox* const box = replica.mailboxes.Find(fmt::format("{}{}", kApplicationName, suffix));
  if (!box) return sends;
  const Overloaded take{[&](const mailbox::SendFailed& failed) { sends.push_back(failed.send); }, [](const auto&) {}};
  for (const auto& [number, delivery] : box->aside()) delivery.Visit(take);
  return sends;
}

}  // namespace

ProxyScene::ProxyScene(Site& site) : site_(site), run_(site.run), out_until_(site.plan.backends.size(), kLongAgo) {
  const uint16_t port = site.plan.config.sctp.permits.front().first_port;
  settings_ = {.name = std::string(kApplicationName),
               .ports = {port},
               .reserved_ports = {port},
               .balance = static_cast<proxy::Balance>(run_.dice.Below(3)),
               .retain_for = run_.dice.OneOf<Duration>({1s, 1h})};
  for (const PeerProfile& profile : site.plan.backends) {
    settings_.backends.push_back({fmt::format("backend-{}", backends_.size()), profile.addresses, profile.port,
                                  static_cast<uint32_t>(run_.dice.Between(1, 3))});
    site.segment.Attach(backends_.emplace_back(site, book_, profile, backends_.size()));
    backends_.back().rejects_checks = run_.dice.Percent(25);
    if (run_.dice.Percent(50)) {
      backends_.back().backlog = run_.dice.Between(1, 2);
      backends_.back().accept_takes = run_.dice.Spread(1ms, 200ms);
    }
  }
  for (const PeerProfile& profile : site.plan.callers) {
    const ProxyBook::Talk talk{.owner = peers_.size(), .dialect = static_cast<Dialect>(run_.dice.Below(4))};
    Speaker& peer = peers_.emplace_back(site, book_, profile, talk);
    peer.ignores_resets = run_.dice.Percent(20);
    peer.on_began = [this](ProxyBook::Talk& began) {
      // Its last association's messages go first.
      const auto is_earlier = [&](const ProxyBook::Talk& each) {
        return !each.is_backends && each.owner == began.owner && each.may_end;
      };
      began.is_disturbed = std::ranges::any_of(book_.talks(), is_earlier);
      Excuse(began);
    };
    site.segment.Attach(peer.stack());
  }
  FollowGateways();
  Repeat(site.plan.between_bursts / 2, &ProxyScene::Burst);
  if (site.plan.between_upsets > 0s) Repeat(site.plan.between_upsets, &ProxyScene::Upset);
  if (run_.dice.Percent(70)) Repeat(run_.dice.OneOf({1s, 4s}), &ProxyScene::Outage);
}

void ProxyScene::FollowGateways() {
  for (Machine* const machine : site_.machines) {
    ProxyHost*& host = host_of_[machine];
    if (host) host->FollowProcess();
    if (machine->gateway() && (!host || !host->alive()))
      host = &hosts_.emplace_back(site_.machines, *machine, settings_);
  }
  run_.After(2ms, [this] { FollowGateways(); });
}

proxy::Instance* ProxyScene::instance() {
  ProxyHost* const host = site_.primary() ? host_of_[site_.primary()] : nullptr;
  return host && host->alive() && host->instance().status() ? &host->instance() : nullptr;
}

void ProxyScene::Repeat(Duration mean_gap, void (ProxyScene::*deed)()) {
  run_.After(run_.dice.Between(0s, 2 * mean_gap), [=, this] {
    if (is_stopped_) return;
    (this->*deed)();
    Repeat(mean_gap, deed);
  });
}

void ProxyScene::Later(Duration delay, Action mend) {
  ++unmended_;
  run_.After(delay, [this, mend = std::move(mend)] {
    --unmended_;
    mend();
  });
}

Speaker* ProxyScene::AnyLeg() {
  std::vector<Speaker*> legs = backends_[run_.dice.Below(backends_.size())].speakers();
  std::erase_if(legs, [](Speaker* each) { return each->talk()->other == 0; });
  return legs.empty() ? nullptr : legs[run_.dice.Below(legs.size())];
}

void ProxyScene::Burst() {
  Speaker* const writer = run_.dice.Percent(65) ? &peers_[run_.dice.Below(peers_.size())] : AnyLeg();
  if (writer) writer->Write(run_.dice.Percent(80) ? 1 : run_.dice.Between(2, 30));
}

void ProxyScene::Greet() {
  for (Speaker& peer : peers_) peer.Write(1);
  for (const Backend& backend : backends_) {
    for (Speaker* const leg : backend.speakers()) leg->Write(1);
  }
}

void ProxyScene::Disturb(ProxyBook::Talk& talk) {
  talk.is_disturbed = true;
  if (talk.other != 0) book_[talk.other].is_disturbed = true;
}

void ProxyScene::Upset() {
  Speaker* const speaker = run_.dice.Percent(50) ? &peers_[run_.dice.Below(peers_.size())] : AnyLeg();
  if (!speaker || !speaker->talk() || !speaker->is_reading()) return;
  Disturb(*speaker->talk());
  if (run_.dice.Percent(50)) return StopReading(*speaker, run_.dice.Spread(100ms, 5s));
  speaker->talk()->is_backends ? EndFromBackend(*speaker) : EndFromPeer(*speaker);
}

void ProxyScene::StopReading(Speaker& speaker, Duration how_long) {
  run_.Trace("fault", "conversation {} stops reading", speaker.stack().conversation());
  speaker.SetReading(false);
  Later(how_long, [&speaker] { speaker.SetReading(true); });
}

void ProxyScene::EndFromPeer(Speaker& peer) {
  run_.Trace("fault", "conversation {} is ended by its peer", peer.stack().conversation());
  peer.talk()->may_end = peer.talk()->is_closed_on_purpose = true;
  const size_t how = run_.dice.Below(3);
  if (how == 0) return peer.stack().Restart();
  peer.stack().Act([&](PeerAssociation& each) { how == 1 ? each.Shutdown() : each.Abort(/*says_why=*/true); });
}

void ProxyScene::EndFromBackend(Speaker& leg) {
  run_.Trace("fault", "conversation {} is ended by its backend", leg.stack().conversation());
  leg.talk()->is_closed_on_purpose = book_[leg.talk()->other].may_end = true;
  leg.talk()->may_pass_for_death = backends_[leg.talk()->owner].rejects_checks;
  leg.stack().Act(
      [&](PeerAssociation& each) { run_.dice.Percent(50) ? each.Shutdown() : each.Abort(/*says_why=*/true); });
}

// A peer must keep its association if it can be replayed, and some backend has been there all the time.
void ProxyScene::Excuse(ProxyBook::Talk& peer) const {
  const auto is_out = [&](Instant until) { return run_.now() < until; };
  const bool may_be_on_one = peer.other == 0 || peer.is_disturbed;
  if (!may_be_on_one || std::ranges::none_of(out_until_, is_out)) return;
  peer.is_disturbed = true;
  peer.may_end |= peer.dialect == Dialect::kPlain || std::ranges::all_of(out_until_, is_out) || peer.losses >= 3;
}

void ProxyScene::BeginOutage(Backend& backend, size_t index, bool loses_state) {
  out_until_[index] = kNever;
  book_.has_outages = true;
  for (Speaker* const leg : backend.speakers()) {
    leg->talk()->may_move = true;
    Disturb(*leg->talk());
  }
  for (Speaker& peer : peers_) {
    ProxyBook::Talk& talk = book_[peer.stack().conversation()];
    if (loses_state && (talk.other == 0 || talk.is_disturbed)) ++talk.losses;
    Excuse(talk);
  }
}

// A backend may hang first, for longer than its copies' ring, while its kernel acknowledges and completes closes.
void ProxyScene::Outage() {
  const size_t index = run_.dice.Below(backends_.size());
  if (out_until_[index] == kNever || hung_.contains(index)) return;
  if (run_.dice.Percent(80)) return PutOut(index);
  const Duration hang = run_.dice.Between(1s, 15s);
  run_.Trace("fault", "backend {} hangs", index);
  for (Speaker* const leg : backends_[index].speakers()) {
    if (leg->talk()->other == 0 || !leg->is_reading()) continue;
    Disturb(*leg->talk());
    StopReading(*leg, hang + 1s);
  }
  hung_.insert(index);  // Another outage would end with it back, and still hung.
  Later(hang, [this, index] {
    hung_.erase(index);
    PutOut(index);
  });
}

void ProxyScene::PutOut(size_t index) {
  using enum proxy::Command::Kind;
  const size_t how = run_.dice.Below(5);
  Backend& backend = backends_[index];
  if (out_until_[index] == kNever) return;
  run_.Trace("fault", "backend {} is {}", index,
             std::array{"killed", "killed", "powered off", "emptied", "removed"}[how]);
  BeginOutage(backend, index, /*loses_state=*/true);
  if (how < 3) {
    backend.Become(how < 2 ? Backend::State::kKilled : Backend::State::kPoweredOff);
  } else {
    backend.is_shedding = true;
    if (run_.dice.Percent(50)) {  // It hangs.
      for (Speaker* const leg : backend.speakers()) {
        if (leg->is_reading()) StopReading(*leg, run_.dice.Spread(100ms, 5s));
      }
    }
    Command(how == 3 ? kEmpty : kRemove, index);
  }
  Later(run_.dice.Spread(how == 2 ? 500ms : 20ms, 10s), [this, &backend, index, how] {
    run_.Trace("fault", "backend {} is back", index);
    if (how >= 3) return Command(kResume, index);
    backend.Become(Backend::State::kListening);
    out_until_[index] = run_.now() + kOutageIsOverAfter;
  });
}

// The operator repeats a resumption until it has succeeded.
void ProxyScene::Command(proxy::Command::Kind kind, size_t index) {
  if (instance()) instance()->Execute({kind, settings_.backends[index]}, [](const auto&) {});
  if (kind != proxy::Command::Kind::kResume) return;
  Later(1s, [this, kind, index] {
    const bool serves =
        instance() && site_.IsProtected() && instance()->status()->backends.at(index).mode == proxy::Mode::kServing;
    if (!serves) return Command(kind, index);
    backends_[index].is_shedding = false;
    out_until_[index] = run_.now() + kOutageIsOverAfter;
  });
}

ProxyBook::Listed ProxyScene::Listed() const {
  const auto letter_in = [](const mailbox::AsideItem& item) {
    return Understand(DialectOf(item.payload_protocol), item.payload).number;
  };
  const node::Replica& replica = *site_.primary()->gateway()->copies().front();
  ProxyBook::Listed listed;
  for (const sctp::Send& send : SendsIn(replica, mailbox::AsideQueue::kSuffix))
    listed.set_aside.insert(letter_in(mailbox::AsideQueue::ItemIn(send).value()));
  std::map<uint64_t, std::map<uint64_t, uint32_t>> by_reader;  // and TSN
  std::vector<mailbox::NeverSent> never_sent;
  std::set<uint64_t> lost;
  for (const sctp::Send& send : SendsIn(replica, mailbox::RetainedReads::kSuffix)) {
    const Payload encoded = send.message.payload.Flat();
    const mailbox::RetainedBlock block(encoded.view());
    const mailbox::BlockNotes& notes = block.notes.value();
    for (size_t index = 0; index < block.messages.size(); ++index)
      by_reader[notes.readers.at(index)][block.messages[index].tsn] = letter_in(block.ItemAt(index));
    lost.insert(notes.lost_readers.begin(), notes.lost_readers.end());
    std::ranges::copy(notes.never_sent, std::back_inserter(never_sent));
    if (notes.is_spared) run_.Count("proxy: copies spared");
  }
  for (const auto& [reader, tsn] : never_sent) by_reader[reader].erase(tsn);
  for (const uint64_t reader : lost) {
    for (const auto& [tsn, letter] : by_reader[reader]) listed.in_doubt.insert(letter);
  }
  return listed;
}

bool ProxyScene::AreSplit() {
  const auto goes_together = [&](Speaker* leg) {
    const ProxyBook::Talk& talk = *leg->talk();
    const bool routes = talk.dialect == Dialect::kM3ua || talk.dialect == Dialect::kNgap;
    return talk.other != 0 && (settings_.balance == proxy::Balance::kTogether ||
                               (settings_.balance == proxy::Balance::kByProtocol && routes));
  };
  const auto has_some = [&](const Backend& each) { return std::ranges::any_of(each.speakers(), goes_together); };
  return std::ranges::count_if(backends_, has_some) > 1;
}

std::optional<std::string> ProxyScene::Unsettled() {
  if (!site_.IsProtected()) return "the pair has not regained its redundancy";
  if (unmended_ > 0) return "a backend is not back";
  if (!instance() || !instance()->is_at_rest()) return "the proxy is not at rest";
  const proxy::Status status = *instance()->status();
  if (std::ranges::count(status.backends, proxy::Health::kHealthy, &proxy::BackendStatus::health) !=
      std::ssize(backends_))
    return "a backend is not known to be healthy";
  if (!std::ranges::all_of(peers_, &Speaker::is_ready)) return "a peer has no association";
  if (status.peers != peers_.size()) return "the proxy has a peer that has gone";
  size_t legs = 0;
  for (const Backend& backend : backends_) legs += backend.speakers().size() + (backend.rejects_checks ? 1 : 0);
  if (legs != peers_.size() + backends_.size()) return "the backends have other associations than peers and checks";
  if (AreSplit()) return "peers that go together are on several backends";
  if (std::optional<std::string> outstanding = book_.Outstanding(Listed())) return outstanding;
  return status.open_requests == 0 ? std::nullopt : std::optional("the proxy holds a request for ever");
}

}  // namespace hitless::sim
