#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <optional>

#include "mailbox/delivery.h"

namespace hitless::mailbox {

// The deliveries that a mailbox's cursor has passed and left, in the order of their numbers.
//
// With workers, most deliveries stay here for a millisecond, from one worker's commit to their own worker's. So the
// recent numbers have a slot each, and only a delivery that outlasts those goes into a tree.
// See journal/cheap-mailbox.md.
class DeliveriesAside {
  using Tree = absl::btree_map<DeliveryNumber, Delivery>;
  using Slots = std::deque<std::optional<Delivery>>;

 public:
  static constexpr size_t kMostSlots = 65536;

  struct Entry {
    DeliveryNumber number;
    const Delivery& delivery;
  };

  class Iterator {
   public:
    Entry operator*() const { return is_in_tree() ? Entry{old_->first, old_->second} : Entry{number_, **slot_}; }
    Iterator& operator++() {
      is_in_tree() ? void(++old_) : Step();
      PassEmptySlots();
      return *this;
    }
    bool at_end() const { return !is_in_tree() && slot_ == aside_->slots_.end(); }
    bool operator==(std::default_sentinel_t) const { return at_end(); }
    Iterator begin() const { return *this; }
    static std::default_sentinel_t end() { return {}; }

   private:
    friend class DeliveriesAside;
    Iterator(const DeliveriesAside& aside, DeliveryNumber from);

    bool is_in_tree() const { return old_ != aside_->old_.end(); }
    void Step() {
      ++slot_;
      number_ = number_.next();
    }
    void PassEmptySlots() {
      while (slot_ != aside_->slots_.end() && !*slot_) Step();
    }

    const DeliveriesAside* aside_;
    Tree::const_iterator old_;
    DeliveryNumber number_;  // of the slot
    Slots::const_iterator slot_;
  };

  void Add(DeliveryNumber number, Delivery&& delivery);  // It must not be here yet.
  std::optional<Delivery> Take(DeliveryNumber number);

  const Delivery* Find(DeliveryNumber number) const;
  bool contains(DeliveryNumber number) const { return Find(number) != nullptr; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  Iterator From(DeliveryNumber number) const { return {*this, number}; }
  Iterator begin() const { return From({}); }
  static std::default_sentinel_t end() { return {}; }
  std::optional<DeliveryNumber> FirstFrom(DeliveryNumber number) const;
  std::optional<DeliveryNumber> LastThrough(DeliveryNumber number) const;

  friend bool operator==(const DeliveriesAside& a, const DeliveriesAside& b);

 private:
  bool HasSlot(DeliveryNumber number) const { return number - first_slot_ < slots_.size(); }
  void DropFirstSlot();

  Tree old_;     // all below `first_slot_`
  Slots slots_;  // The first is never empty.
  DeliveryNumber first_slot_;
  size_t size_ = 0;
};

}  // namespace hitless::mailbox
