# One test for each size of a model, and one for each of its MUTATION_ macros, which must yield a counterexample.
function(add_model_test model)
  string(JOIN "." name spec ${model} ${ARGN})
  list(TRANSFORM ARGN PREPEND -D OUTPUT_VARIABLE definitions)
  add_test(NAME ${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh ${CMAKE_CURRENT_SOURCE_DIR}/${model}.pml
                                ${definitions})
  set_tests_properties(${name} PROPERTIES LABELS "spec;no-sanitizer")
endfunction()

add_model_test(view_change HOSTS=3 EXECUTIONS=2 DELAYED=0)
add_model_test(view_change HOSTS=3 ROUNDS=2 DELAYED=0)
add_model_test(view_change HOSTS=3 GROUP=6)
add_model_test(view_change HOSTS=2 ROUNDS=2 EXECUTIONS=2)
add_model_test(view_change HOSTS=2 MUTATION_ANY_HALF_IS_A_QUORUM)
add_model_test(view_change HOSTS=4 GROUP=14 EXECUTIONS=0 DELAYED=0 MUTATION_MAJORITY_OF_SUBGROUP_IS_A_QUORUM)
add_model_test(view_change HOSTS=4 GROUP=12 EXECUTIONS=0 DELAYED=0 MUTATION_VOTES_OUTLIVE_THEIR_PHASE)
foreach(mutation PREPARE_AFTER_FREEZE COMMIT_INDEX_IS_THE_GREATEST IGNORE_ACCEPTED_PROPOSAL ACCEPT_BELOW_PROMISE
                 RESTARTED_AGENT_VOTES QUORUM_NEEDS_NO_COORDINATOR)
  add_model_test(view_change DELAYED=0 MUTATION_${mutation})
endforeach()

add_model_test(lane_freeze)
foreach(mutation PREPARE_IS_A_PLAIN_STORE SIGNAL_BEFORE_PREPARE DECISION_COMMITS_AN_UNPREPARED_EXECUTION
                 READ_BEFORE_FREEZE
                 REPORT_ONE_LANE FLAG_BEFORE_DECISION)
  add_model_test(lane_freeze MUTATION_${mutation})
endforeach()

add_model_test(prepare_first)
foreach(mutation PREPARE_BEFORE_INPUT SIGNAL_BEFORE_PREPARE DECISION_NEEDS_THE_SIGNALS ONE_ENTRY OPERATOR_CAN_FAIL
                 HOST_MAY_BE_SILENT)
  add_model_test(prepare_first MUTATION_${mutation})
endforeach()

add_model_test(wake_word)
foreach(mutation NO_CHECK_AFTER_ARM PUBLISH_WAKES_ONLY_IF_ARMED)
  add_model_test(wake_word MUTATION_${mutation})
endforeach()

add_model_test(membership)
add_model_test(membership HOSTS=2 BALLOTS=3)
add_model_test(membership HOSTS=2 MUTATION_ANY_HALF_IS_A_QUORUM)
add_model_test(membership IDLE=2)
add_model_test(membership IDLE=2 MUTATION_IDLE_HOSTS_MOVE_RANKS)
add_model_test(membership IDLE=2 MUTATION_IDLE_HOSTS_CHOOSE_THE_OUTCOME)
foreach(mutation LEARNER_VOTES OLD_COPY_VOTES PROMISE_IS_NOT_STORED PROPOSAL_IS_NOT_STORED ACCEPT_BELOW_PROMISE
                 IGNORE_ACCEPTED_PROPOSAL OUTCOME_NEEDS_NO_VOTES RUN_THE_EPOCH_OF_A_PREDECESSOR
                 ADMISSION_FORGETS_SILENT_VOTERS)
  add_model_test(membership MUTATION_${mutation})
endforeach()
foreach(mutation VOTE_BEFORE_CATCHING_UP MAJORITY_OF_THE_FIRST_MEMBERSHIP_SUFFICES)
  add_model_test(membership BALLOTS=3 RESTARTS=0 MUTATION_${mutation})
endforeach()

add_model_test(output_audit)
foreach(mutation EARLIER_RESPONSE_COUNTS LATER_LAUNCHER_COUNTS)
  add_model_test(output_audit MUTATION_${mutation})
endforeach()

# The start of a new job.
add_model_test(membership BALLOTS=1 JOINS=2)
add_model_test(membership HOSTS=2 JOINS=2)
foreach(mutation RETIRED_HOST_VOTES RETIRED_HOST_RUNS_THE_EPOCH IDLE_HOSTS_END_A_JOB NEW_JOB_IGNORES_PROPOSAL
                 NEW_JOB_WITHOUT_STATE)
  add_model_test(membership BALLOTS=1 RESTARTS=0 JOINS=2 MUTATION_${mutation})
endforeach()

add_model_test(job_start)
add_model_test(job_start HOSTS=4)
foreach(mutation MISSING_HOSTS_ARE_NO_VOTERS PROPOSAL_IS_NOT_REPORTED INCARNATION_VOTES_IN_TWO_JOBS)
  add_model_test(job_start MUTATION_${mutation})
endforeach()
