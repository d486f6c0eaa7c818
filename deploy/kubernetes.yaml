# Four hosts of eight ranks, and a spare. NOT TESTED on a cluster.
#
#   openssl rand -hex 16 | tr -d '\n' | kubectl create secret generic driftsum --from-file=token=/dev/stdin
#   kubectl apply -f deploy/kubernetes.yaml
#
# The job uses every NIC of a pod that reaches the other pods. A pod has only one, unless you give it
# further networks, or hostNetwork. DRIFTSUM_NICS narrows the choice.
#
# It needs a claim named `checkpoints` that all pods can write to. The job saves itself there, and goes on from
# there if every pod is lost. That needs a transactional job: for any other, remove DRIFTSUM_CHECKPOINTS.
#
# A pod that is evicted, as by `kubectl drain`, leaves at a commit, and saves whatever has no other copy. The spare
# takes its ranks, and the new pod is the next spare. To give a pod up for good, if that costs the job nothing:
#
#   kubectl exec job/train -- driftsum drain train-2.driftsum
#
# The job starts once all five pods run, since new pods can't know whether an absent one holds its state. To
# start without a pod that is Pending or gone for sure:
#
#   kubectl exec A-RUNNING-POD -- driftsum evict train-4.driftsum
#
# An indexed Job gives each pod a stable name, which a pod that replaces it takes over.
apiVersion: v1
kind: Service
metadata:
  name: driftsum
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    job-name: train
---
apiVersion: batch/v1
kind: Job
metadata:
  name: train
spec:
  completionMode: Indexed
  completions: 5
  parallelism: 5
  # A failed pod is replaced once it has gone, and the others keep running.
  backoffLimitPerIndex: 10
  podReplacementPolicy: Failed
  podFailurePolicy:
    rules:
      # The job's state is lost. New pods would train from iteration 0 again, and succeed.
      - action: FailJob
        onExitCodes: {containerName: train, operator: In, values: [86]}
      # An eviction is no fault of the pod's. Its launcher exits with 143, so the pod is replaced.
      - action: Ignore
        onPodConditions:
          - type: DisruptionTarget
  template:
    spec:
      enableServiceLinks: false
      # Allow for one iteration and one save after SIGTERM.
      terminationGracePeriodSeconds: 300
      volumes:
        - name: checkpoints
          persistentVolumeClaim: {claimName: checkpoints}
        # The default of 64 MiB is too little for PyTorch's data loaders and for NCCL.
        - name: shm
          emptyDir: {medium: Memory}
      subdomain: driftsum
      restartPolicy: Never
      containers:
        - name: train
          image: registry.example.com/train:latest
          command: [bash, -c]
          args:
            - >-
              printf 'train-%s.driftsum\n' {0..4} > /tmp/hosts &&
              exec driftsum run -n 8 --restart --spares 1 --hostfile /tmp/hosts
              --host-index "$JOB_COMPLETION_INDEX" -- python train.py
          env:
            - name: DRIFTSUM_TOKEN
              valueFrom:
                secretKeyRef: {name: driftsum, key: token}
            # Each Job has a new UID, which its pods share. So a new pod is a repair, and a new Job is a new launch.
            - name: DRIFTSUM_JOB
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['batch.kubernetes.io/controller-uid']
            - name: DRIFTSUM_MAX_MISSING
              value: "8"
            - name: DRIFTSUM_CHECKPOINTS
              value: /checkpoints/train
          volumeMounts:
            - {name: checkpoints, mountPath: /checkpoints}
            - {name: shm, mountPath: /dev/shm}
          resources:
            limits:
              nvidia.com/gpu: 8
