#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>

#include "replay/transcript.h"

namespace hitless::exec {

// Finds the associations of one radio node (3GPP TS 38.412, 7). One has had the Setup, and each further one has
// *joined* it, with an update that names the same node. Associations that only have Setups of their own stand alone.
template <typename Link>
class RadioNodes {
 public:
  // Call it again whenever the transcript's steps have changed.
  void Enter(Link& link, const Transcript& transcript) {
    const ByteView named = transcript.RadioNode();
    Member member{{named.begin(), named.end()}, !transcript.opens_session()};
    if (const auto known = members_.find(&link); known != members_.end() && known->second == member) return;
    Remove(link);
    if (named.empty()) return;
    Node& node = nodes_[member.node];
    node.links.push_back(&link);
    node.joiners += member.has_joined ? 1 : 0;
    members_.emplace(&link, std::move(member));
  }

  void Remove(Link& link) {
    const auto member = members_.extract(&link);
    if (!member) return;
    const auto node = nodes_.find(member.mapped().node);
    node->second.joiners -= member.mapped().has_joined ? 1 : 0;
    std::erase(node->second.links, &link);
    if (node->second.links.empty()) nodes_.erase(node);
  }

  // All the associations of its node, itself among them, in the order of their entry.
  std::vector<Link*> With(Link& link) const {
    const auto member = members_.find(&link);
    const Node* const node = member == members_.end() ? nullptr : &nodes_.at(member->second.node);
    return node && node->joiners != 0 ? node->links : std::vector{&link};
  }

  // Those of the node that this message would have an association join. A node uses that association for UEs only once
  // the message is answered, so it is enough to keep it from the program while they are reset.
  std::span<Link* const> JoinedBy(Protocol protocol, ByteView message) const {
    if (nodes_.empty() || !IsRan(protocol)) return {};
    const Move move = Classify(protocol, message);
    if (move.kind != Move::Kind::kRequest || move.effect != Move::Effect::kSet) return {};
    const ByteView named = RanNodeOf(protocol, message);
    const auto node = nodes_.find({named.begin(), named.end()});
    return node == nodes_.end() ? std::span<Link* const>() : node->second.links;
  }

 private:
  struct Member {
    Bytes node;  // its global identifier
    bool has_joined = false;

    friend bool operator==(const Member&, const Member&) = default;
  };
  struct Node {
    std::vector<Link*> links;
    size_t joiners = 0;
  };

  std::map<Bytes, Node> nodes_;
  absl::flat_hash_map<const Link*, Member> members_;
};

}  // namespace hitless::exec
