#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "replay/transcript.h"

namespace hitless::exec {

// Finds the associations of one radio node (3GPP TS 38.412, 7). One has had the Setup, and each later one has *joined*
// it, with an update that names the same node. A Setup on a later association begins the interface anew (TS 38.413,
// 8.7.1.1), and owes nothing to the associations that the node has left behind.
template <typename Link>
class RadioNodes {
 public:
  // A later association has a higher number. Call it again whenever the transcript's steps have changed.
  void Enter(Link& link, uint64_t number, const Transcript& transcript) {
    Remove(link);
    const ByteView named = transcript.RadioNode();
    if (named.empty()) return;
    const Key key{{named.begin(), named.end()}, number};
    members_[key] = {&link, transcript.opens_session()};
    keys_[&link] = key;
  }

  void Remove(Link& link) {
    if (const auto key = keys_.extract(&link)) members_.erase(key.mapped());
  }

  // All the associations of its node, the oldest first. It is among them itself.
  std::vector<Link*> With(Link& link) const {
    const auto key = keys_.find(&link);
    return key == keys_.end() ? std::vector{&link} : Around(members_.find(key->second));
  }

  // Those of the node that this message would have an association join. A node uses that association for UEs only once
  // the message is answered, so it is enough to keep it from the program while they are reset.
  std::vector<Link*> JoinedBy(Protocol protocol, ByteView message) const {
    if (members_.empty() || !IsRan(protocol)) return {};
    const Move move = Classify(protocol, message);
    if (move.kind != Move::Kind::kRequest || move.effect != Move::Effect::kSet) return {};
    const ByteView named = RanNodeOf(protocol, message);
    const Key last{{named.begin(), named.end()}, UINT64_MAX};
    const auto end = members_.upper_bound(last);
    if (end == members_.begin() || std::prev(end)->first.first != last.first) return {};
    return Around(std::prev(end));
  }

 private:
  using Key = std::pair<Bytes, uint64_t>;  // the node's global identifier, and the association's number
  struct Member {
    Link* link = nullptr;
    bool opens = false;
  };
  using Members = std::map<Key, Member>;

  // Associations that are older than every Setup have outlasted their own, and go with the first.
  std::vector<Link*> Around(typename Members::const_iterator member) const {
    const auto is_its_nodes = [&](auto each) {
      return each != members_.end() && each->first.first == member->first.first;
    };
    const auto first = members_.lower_bound({member->first.first, 0});
    auto begin = member;
    while (begin != first && !begin->second.opens) --begin;
    if (std::none_of(first, begin, [](const auto& each) { return each.second.opens; })) begin = first;
    std::vector<Link*> links;
    bool has_opener = false;
    for (auto each = begin; is_its_nodes(each); ++each) {
      if (each->second.opens && std::exchange(has_opener, true)) break;
      links.push_back(each->second.link);
    }
    return links;
  }

  Members members_;
  absl::flat_hash_map<const Link*, Key> keys_;
};

}  // namespace hitless::exec
