# Four hosts of eight ranks. NOT TESTED on a cluster.
#
#   openssl rand -hex 16 | tr -d '\n' | kubectl create secret generic driftsum --from-file=token=/dev/stdin
#   kubectl apply -f deploy/kubernetes.yaml
#
# The job uses every NIC of a pod that reaches the other pods. A pod has only one, unless you give it
# further networks, or hostNetwork. DRIFTSUM_NICS narrows the choice.
#
# It needs a claim named `checkpoints` that all pods can write to. If every pod is lost at once, the new ones
# can't know that there was a job, so the program must load its last checkpoint from there as it starts.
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
  completions: 4
  parallelism: 4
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
      # The time that a program has to save after SIGTERM.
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
              printf 'train-%s.driftsum\n' {0..3} > /tmp/hosts &&
              exec driftsum run -n 8 --restart --hostfile /tmp/hosts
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
          volumeMounts:
            - {name: checkpoints, mountPath: /checkpoints}
            - {name: shm, mountPath: /dev/shm}
          resources:
            limits:
              nvidia.com/gpu: 8
