#include "sidecar/forwards.h"

namespace hitless::exec {
namespace {

// Requests that are never answered must not pile up. One that is forgotten is repeated, with the T flag.
constexpr size_t kMostForwards = 65536;
constexpr size_t kMostAlike = 16;  // Some peers give all their requests one end-to-end identifier.

bool Answers(ByteView answer, uint64_t request) { return EndToEndOf(answer) == request >> 32; }
uint64_t FirstAlike(ByteView message) { return uint64_t{EndToEndOf(message)} << 32; }

}  // namespace

void Forwards::OnRequestRead(Link link, ByteView request) {
  if (unforwarded_.size() == kMostForwards) unforwarded_.clear();
  unforwarded_[IdentityOfRequest(request)] = {link, HopByHopOf(request)};
}

// An end-to-end identifier is unique only for one Origin-Host. But a proxy may have changed that.
Forwards::Unforwarded::const_iterator Forwards::FindUnforwarded(ByteView request) const {
  if (const auto same = unforwarded_.find(IdentityOfRequest(request)); same != unforwarded_.end()) return same;
  const auto alike = unforwarded_.lower_bound(FirstAlike(request));
  return alike != unforwarded_.end() && Answers(request, alike->first) ? alike : unforwarded_.end();
}

bool Forwards::HasRead(ByteView request) const { return unforwarded_.contains(IdentityOfRequest(request)); }

void Forwards::OnAnswerWritten(Link link, ByteView answer) {
  auto each = unforwarded_.lower_bound(FirstAlike(answer));
  for (size_t seen = 0; seen < kMostAlike && each != unforwarded_.end() && Answers(answer, each->first);
       ++each, ++seen) {
    if (each->second != Hop{link, HopByHopOf(answer)}) continue;
    unforwarded_.erase(each);
    return;
  }
}

bool Forwards::OnRequestWritten(Link link, ByteView request) {
  if (const auto repeated = repeated_.find(EndToEndOf(request)); repeated != repeated_.end()) {
    repeated->second.emplace_back(link, HopByHopOf(request));
    if (repeated->second.size() > kMostAlike) repeated_.erase(repeated);
  }
  const auto read = FindUnforwarded(request);
  if (read == unforwarded_.end()) return true;
  unforwarded_.erase(read);
  if (made_.size() >= kMostForwards) OnEffect();
  Forwarded& forwarded = made_[{link, HopByHopOf(request)}] = {IdentityOfRequest(request), HopByHopOf(request)};
  const auto earlier = inherited_.extract(forwarded.request);
  if (!earlier) return true;
  awaited_.erase(earlier.mapped());
  if (earlier.mapped().first != link) return true;
  renamed_[earlier.mapped()] = std::exchange(forwarded.hop_by_hop, earlier.mapped().second);
  return false;
}

bool Forwards::OnAnswerRead(Link link, ByteView answer) {
  if (!CanLeave(link, answer)) return false;
  renamed_.erase({link, made_.extract({link, HopByHopOf(answer)}).mapped().hop_by_hop});
  return true;
}

bool Forwards::IsSuperseded(Link link, ByteView answer) const {
  const Hop hop{link, HopByHopOf(answer)};
  const auto repeated = repeated_.find(EndToEndOf(answer));
  return repeated != repeated_.end() && !renamed_.contains(hop) && std::ranges::count(repeated->second, hop) == 0;
}

void Forwards::OnEffect() {
  unforwarded_.clear();
  absl::erase_if(made_, [&](const auto& each) {
    return !renamed_.contains({each.first.first, each.second.hop_by_hop});
  });
}

void Forwards::Inherit(Link link, const std::vector<Forwarded>& forwarded) {
  for (const auto& [request, hop_by_hop] : forwarded) {
    if (inherited_.try_emplace(request, link, hop_by_hop).second) awaited_[{link, hop_by_hop}] = request;
  }
}

bool Forwards::IsEarly(Link link, ByteView answer) const {
  const auto request = awaited_.find({link, HopByHopOf(answer)});
  return request != awaited_.end() && Answers(answer, request->second);
}

void Forwards::Readdress(Link link, Bytes& answer) const {
  const auto renamed = renamed_.find({link, HopByHopOf(answer)});
  if (renamed == renamed_.end()) return;
  const auto made = made_.find({link, renamed->second});
  if (made != made_.end() && Answers(answer, made->second.request)) SetHopByHop(answer, renamed->second);
}

void Forwards::GiveUpInherited() {
  inherited_.clear();
  awaited_.clear();
}

bool Forwards::CanLeave(Link link, ByteView answer) const {
  const auto made = made_.find({link, HopByHopOf(answer)});
  return made != made_.end() && Answers(answer, made->second.request);
}

std::map<Forwards::Link, std::vector<Forwarded>> Forwards::ForSuccessor() const {
  std::map<Link, std::vector<Forwarded>> all;
  for (const auto& [hop, forwarded] : made_) all[hop.first].push_back(forwarded);
  for (const auto& [hop, request] : awaited_) all[hop.first].push_back({request, hop.second});
  return all;
}

}  // namespace hitless::exec
