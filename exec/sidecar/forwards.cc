#include "sidecar/forwards.h"

namespace hitless::exec {
namespace {

bool Answers(ByteView answer, uint64_t identity) { return EndToEndOf(answer) == identity >> 32; }

}  // namespace

void Forwards::OnRequestRead(Id read, ByteView request) {
  requests_[read] = {IdentityOfRequest(request)};
  unforwarded_.emplace(IdentityOfRequest(request), read);
}

// An end-to-end identifier is unique only for one Origin-Host. But a proxy may have changed that. A forward that fits
// several requests is not followed, since a successor could be given the wrong answer. It is repeated, with the T flag.
Forwards::Id Forwards::FindUnforwarded(ByteView request) const {
  const uint64_t identity = IdentityOfRequest(request);
  for (const uint64_t ignored : {uint64_t{0}, uint64_t{UINT32_MAX}}) {
    const auto first = unforwarded_.lower_bound({identity & ~ignored, 0});
    const auto end = unforwarded_.upper_bound({identity | ignored, UINT64_MAX});
    if (first != end) return std::next(first) == end ? first->second : 0;
  }
  return 0;
}

bool Forwards::HasRead(ByteView request) const {
  const auto found = unforwarded_.lower_bound({IdentityOfRequest(request), 0});
  return found != unforwarded_.end() && found->first == IdentityOfRequest(request);
}

Forwards::Written Forwards::OnRequestWritten(Link link, ByteView request, const std::function<bool(Link)>& can_answer) {
  const Id read = FindUnforwarded(request);
  if (read == 0) return {};
  Request& forwarded = requests_.at(read);
  unforwarded_.erase({forwarded.identity, read});
  forwarded = {IdentityOfRequest(request), {link, HopByHopOf(request)}};
  by_made_[forwarded.made] = read;
  const auto earlier = inherited_.find(forwarded.identity);
  if (earlier == inherited_.end() || (earlier->second.read != read && earlier->second.read != 0)) return {read};
  const Hop sent = inherited_.extract(earlier).mapped().sent;
  awaited_.erase(sent);
  if (!can_answer(sent.link)) return {read};
  by_sent_[forwarded.sent = sent] = read;
  return {read, sent.link};
}

Forwards::Id Forwards::Find(const absl::flat_hash_map<Hop, Id>& index, Link link, ByteView answer) const {
  const auto found = index.find({link, HopByHopOf(answer)});
  return found != index.end() && Answers(answer, requests_.at(found->second).identity) ? found->second : 0;
}

Forwards::Id Forwards::ReadAnsweredBy(Link link, ByteView answer) const { return Find(by_made_, link, answer); }

void Forwards::Forget(Id read) {
  const auto request = requests_.extract(read);
  if (!request) return;
  const auto erase = [&](absl::flat_hash_map<Hop, Id>& index, const Hop& hop) {
    if (const auto found = index.find(hop); found != index.end() && found->second == read) index.erase(found);
  };
  unforwarded_.erase({request.mapped().identity, read});
  erase(by_made_, request.mapped().made);
  erase(by_sent_, request.mapped().sent);
  // The program has answered it by itself, so the server's answer need not wait.
  if (const auto earlier = inherited_.find(request.mapped().identity);
      earlier != inherited_.end() && earlier->second.read == read) {
    awaited_.erase(inherited_.extract(earlier).mapped().sent);
  }
}

bool Forwards::Inherit(Id read, const OpenReads::Forward& forward) {
  const Hop sent{forward.link, forward.hop_by_hop};
  if (awaited_.contains(sent) || !inherited_.try_emplace(forward.identity, Inherited{read, sent}).second) return false;
  awaited_[sent] = forward.identity;
  return true;
}

bool Forwards::IsEarly(Link link, ByteView answer) const {
  const auto request = awaited_.find({link, HopByHopOf(answer)});
  return request != awaited_.end() && Answers(answer, request->second);
}

std::optional<std::pair<Forwards::Id, Forwards::Hop>> Forwards::Readdress(Link link, ByteView answer) const {
  const Id read = Find(by_sent_, link, answer);
  return read != 0 ? std::optional(std::pair(read, requests_.at(read).made)) : std::nullopt;
}

// A program that has itself chosen that link sees its end, and fails over by itself.
std::vector<std::pair<Forwards::Id, Forwards::Link>> Forwards::OnLinkEnded(Link link) {
  absl::erase_if(inherited_, [&](const auto& each) { return each.second.sent.link == link; });
  absl::erase_if(awaited_, [&](const auto& each) { return each.first.link == link; });
  std::vector<std::pair<Id, Link>> unsent;
  absl::erase_if(by_sent_, [&](const auto& each) {
    if (each.first.link != link) return false;
    if (const Link chosen = requests_.at(each.second).made.link; chosen != link)
      unsent.emplace_back(each.second, chosen);
    return true;
  });
  std::ranges::sort(unsent);
  return unsent;
}

std::vector<Forwards::Id> Forwards::GiveUpInherited() {
  std::vector<Id> reads;
  for (const auto& [identity, each] : std::exchange(inherited_, {})) reads.push_back(each.read);
  awaited_.clear();
  return reads;
}

}  // namespace hitless::exec
