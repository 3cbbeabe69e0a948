// Sends many node requests for one HTTP request, a few at a time.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "common/result.h"

namespace parareal::api {

class RequestQueue : public std::enable_shared_from_this<RequestQueue> {
 public:
  using Completion = std::function<void(const Result<void>& outcome)>;
  // Calls `complete` once, then or later. It may add further steps before that.
  using Step = std::function<void(const Completion& complete)>;

  // `handler` gets the first error, once every step is complete. An error stops no other step.
  explicit RequestQueue(Completion handler) : handler_(std::move(handler)) {}

  void add_step(Step step) { steps_.push_back(std::move(step)); }

  void start_steps() {
    constexpr int kMaxPendingCount = 16;
    if (std::exchange(is_starting_, true)) return;
    while (!steps_.empty() && pending_count_ < kMaxPendingCount) {
      const Step step = std::move(steps_.front());
      steps_.pop_front();
      ++pending_count_;
      step([self = shared_from_this()](const Result<void>& outcome) {
        if (self->outcome_) self->outcome_ = outcome;
        --self->pending_count_;
        self->start_steps();
      });
    }
    is_starting_ = false;
    if (pending_count_ == 0) handler_(outcome_);
  }

 private:
  Completion handler_;
  std::deque<Step> steps_;
  Result<void> outcome_;
  int pending_count_ = 0;
  bool is_starting_ = false;  // Bounds the recursion of steps that complete at once.
};

}  // namespace parareal::api
